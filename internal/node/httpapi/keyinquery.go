package httpapi

// A proxy may decode, merge and resolve the parts of a path, so that a request for the key "/report" reaches "report". Nothing in
// the request would show that. So each route with a key in its path has a twin that takes the key in the query, which proxies leave alone.
// The twin's path holds no stand-in for the key: if a proxy dropped the query, that would be taken for the key.

import (
	"net/url"
	"regexp"
	"strings"

	"berth.dev/berth/internal/wire"
)

const keyParameter = ownPrefix + "key"

// withTwins adds a twin for each route that has a key in the middle or at the end of its path.
func withTwins(routes []route) []route {
	for _, r := range routes {
		if before, after, ok := strings.Cut(strings.Join(r.parts, "/"), "/actors/{name}/{key}"); ok {
			r.parts, r.keyInQuery = strings.Split(before+"/actor/{name}"+after, "/"), true
			routes = append(routes, r)
		}
	}
	return routes
}

// takeKey removes the key from a query, so that the rest can be read as on any other route.
func takeKey(u *url.URL) (string, *wire.Error) {
	var keys, rest []string
	for pair := range strings.SplitSeq(u.RawQuery, "&") {
		if key, ok := strings.CutPrefix(pair, keyParameter+"="); ok {
			keys = append(keys, key)
		} else {
			rest = append(rest, pair)
		}
	}
	if len(keys) != 1 {
		return "", badRequest("this route needs the actor's key once in its query, as %s; if it was sent, a proxy has dropped it", keyParameter)
	}
	key, err := url.QueryUnescape(keys[0])
	if err != nil {
		return "", badRequest("%s is malformed: %v", keyParameter, err)
	}
	u.RawQuery = strings.Join(rest, "&")
	return key, nil
}

// plainKey matches a key with nothing in it for a proxy to decode, merge, resolve or fold.
var plainKey = regexp.MustCompile(`^[a-z0-9_-]+$`)

// ActorTarget returns the path and query of a request about an actor, in a form that reaches no other key.
// They follow "/v1" or "/v1/admin". The route is such as "", "/move" or "/call/add?create=false".
func ActorTarget(namespace, name, key, route string) string {
	namespace, name = "/namespaces/"+url.PathEscape(namespace), url.PathEscape(name)
	if plainKey.MatchString(key) {
		return namespace + "/actors/" + name + "/" + key + route
	}
	route, query, _ := strings.Cut(route, "?")
	return strings.TrimSuffix(namespace+"/actor/"+name+route+"?"+keyParameter+"="+url.QueryEscape(key)+"&"+query, "&")
}
