openapi: 3.1.0
info:
  title: Berth
  version: "1"
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    Call named stateful workers (actors) by key. Every node of every datacenter serves all of this.

    Each part of a path is percent-encoded, and paths are never cleaned, so a key may hold `/`, or be `.` or `..`.
    (Many HTTP clients clean those last two themselves; curl needs `--path-as-is`.)

    **Behind a proxy, put the key in the query.** Every path here with `/actors/{name}/{key}` can be written with
    `/actor/{name}` in its place and the parameter `berth-key`, as in `/v1/namespaces/acme/actor/doc/call/read?berth-key=ann%2Fnotes`.
    Many proxies decode and clean paths, which turns one key into another with no error. The SDKs, the command and the console
    use this form for any key with more than `a-z`, `0-9`, `-` and `_`.

    Unknown query parameters and unknown JSON fields are refused. So are `Content-Encoding`, `Content-Range`, `If-Match`,
    `If-None-Match` and `If-Unmodified-Since`, except on a GET. A request that cannot be served is answered within 10 s.

    What is not well-formed HTTP, such as a path with a `%` that two hex digits do not follow, gets 400 `bad_request`,
    and the connection closes. A request that stalls or ends before it is whole gets 504 `timeout`, 503 `unavailable`, or no answer.
    A request or a connection over [a limit](operations/limits.md) gets 429 `overloaded`.

    A request needs a token, unless its namespace is open, as `default` is under `berth dev`. [security.md](security.md) says
    which token allows what. A web page must be among the origins of the node or of the namespace, or else gets 403 `forbidden`
    (503 `unavailable` from a node that has yet to hear the namespace's origins).
    One that is gets the headers of CORS, and an answer to its preflight on any path here.
servers:
  - url: http://127.0.0.1:7710
    description: A node of `berth dev`. Its cluster.json lists them all.
security:
  - token: []
  - {}
tags:
  - name: operator
    description: These need a token of the cluster's admin, under `berth dev` too.

paths:
  /v1/namespaces/{namespace}/actors:
    get:
      operationId: list
      summary: List a namespace's actors, a page at a time
      description: |
        It needs an admin's token, or a client's that allows `list`; a narrowed one must ask for its own name and prefix.

        In the byte order of `name/key`. It wakes nobody. This datacenter answers by itself, even when it is cut off, so a page
        is as fresh as a routine lookup: it may briefly lag behind a create, move or destroy made elsewhere. Pages are
        not one snapshot, but an actor that lives throughout is listed exactly once.

        Only a page with no `cursor` is the last. One that has passed many destroyed actors may be short, or even empty.
      parameters:
        - $ref: "#/components/parameters/namespace"
        - {name: name, in: query, description: Only the actors of this name., schema: {$ref: "#/components/schemas/Name"}, example: counter}
        - {name: prefix, in: query, description: Only the keys that start with this. It needs a name., schema: {type: string, maxLength: 1024}}
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Page"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/namespaces/{namespace}/actors/{name}/{key}:
    parameters:
      - $ref: "#/components/parameters/namespace"
      - $ref: "#/components/parameters/name"
      - $ref: "#/components/parameters/key"
    put:
      operationId: getOrCreate
      summary: Get the key's actor, or create one
      description: Callers who race, from any datacenters, get the same ID, and never a destroyed one. It cannot be pinned.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                home: {type: string, description: Where to create it. That needs the right to move. The default is this node's datacenter., examples: [eu-west]}
                tombstone:
                  type: string
                  pattern: "^[0-9]+$"
                  description: |
                    For a caller that may try again while an earlier try is still on its way. Send "0" first. If the key's last actor has been destroyed,
                    the answer is 409 `confirm_actor` with the value to send next. A try that comes late then cannot bring the key back after a destroy.
      responses:
        "200": {$ref: "#/components/responses/Actor"}
        "201": {$ref: "#/components/responses/Actor"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: lookup
      summary: Look up the key's actor
      parameters:
        - name: consistent
          in: query
          description: |
            A routine lookup is answered by this datacenter, and may briefly lag behind a change made elsewhere.
            An authoritative one never lags, and may cost a wide-area round trip.
          schema: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/Actor"}
        "404": {$ref: "#/components/responses/Problem"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: destroy
      summary: Destroy the key's actor
      description: Once this is acknowledged, nothing executes against the old ID. The key may get a new actor.
      parameters:
        - $ref: "#/components/parameters/pin"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/repeats"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/traceparent"
      responses:
        "200":
          description: The actor that was destroyed.
          headers:
            Berth-Actor-Id: {$ref: "#/components/headers/Berth-Actor-Id"}
            Berth-Home: {$ref: "#/components/headers/Berth-Home"}
          content:
            application/json:
              schema:
                type: object
                required: [id]
                properties:
                  id: {$ref: "#/components/schemas/ID"}
        "404": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Problem"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/namespaces/{namespace}/actors/{name}/{key}/call/{method}:
    post:
      operationId: call
      summary: Call the actor, creating or waking it if needed
      description: |
        With `Accept: text/event-stream`, what the handler emits comes as server-sent events, and the call may last as long as
        its kind allows. Each part is an event with no name. The last event is `result`, with the reply, or `problem`, with a
        problem as JSON; a response that ends with neither was cut off, and its call may or may not have taken effect.
        Parts are provisional until `result`. A part or reply that is not UTF-8, or has a carriage return, comes in base64,
        as an event named `base64` or `result-base64`. An error in the first second, before any part, is an ordinary response, unless the request is by then nearly 10 s old.
        Closing the connection cancels the handler.
      parameters:
        - $ref: "#/components/parameters/namespace"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/key"
        - {name: method, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}, example: add}
        - name: create
          in: query
          description: If false, a key with no actor gets `not_found`.
          schema: {type: boolean, default: true}
        - name: home
          in: query
          description: Where to create the actor, if there is none. That needs the right to move. The default is this node's datacenter.
          schema: {type: string}
        - $ref: "#/components/parameters/pin"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/repeats"
        - name: Berth-Attempt
          in: header
          description: |
            For a caller that may repeat a call while an earlier try is still within its timeout. Send it with every try, beside
            `Idempotency-Key` and `Berth-Actor-Id`: `repeat` once a try has gone unanswered or failed with `"maybe"`, and `first` until then.
            No other try then saves anything after one has succeeded, even if that one only read.
            Always send `repeat` from a browser, or through a proxy that may send a request twice.
          schema: {type: string, enum: [first, repeat]}
        - name: Berth-Fence
          in: header
          description: With `Berth-Attempt`, the last `fence` that came with an error for this call.
          schema: {type: string}
        - name: Berth-Durability
          in: header
          description: |
            With `replicated`, the call is answered only once the state that its answer shows is in a second datacenter too, or fails
            with `not_replicated`. The calls that its handler makes do the same. A stream cannot ask for it.
            Check the answer's header of this name, since a node of release 0.1.0 ignores the request.
          schema: {type: string, enum: [local, replicated], default: local}
        - name: Berth-Input
          in: header
          description: The input is the bytes of the body, and not what they may mean as JSON. A method that takes JSON refuses it with `bad_request`.
          schema: {type: string, enum: [bytes]}
        - name: Berth-Ticket
          in: header
          description: |
            For a stream from a browser, or through a proxy that may send a request twice. Of all the requests with one ticket, at most
            one starts the handler, and any other that would have, or that comes after its writes, gets `stream_broken`.
            Send the same ticket with every try.
          schema: {type: string}
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/traceparent"
      requestBody:
        description: The actor's, up to 1 MiB.
        content:
          "*/*": {}
      responses:
        "200":
          description: The actor's reply, labelled as JSON if it looks like that. What it saved is durable.
          headers:
            Berth-Durability: {$ref: "#/components/headers/Berth-Durability"}
            Berth-Actor-Id: {$ref: "#/components/headers/Berth-Actor-Id"}
            Berth-Generation: {$ref: "#/components/headers/Berth-Generation"}
            Berth-Home: {$ref: "#/components/headers/Berth-Home"}
            Berth-Host: {$ref: "#/components/headers/Berth-Host"}
            Berth-Node-Slow: {$ref: "#/components/headers/Berth-Node-Slow"}
            Server-Timing: {$ref: "#/components/headers/Server-Timing"}
            Berth-Unsaved: {description: "With `Berth-Attempt: first`, if the call saved nothing. Disregard this answer if you have sent a repeat meanwhile.", schema: {type: boolean}}
            X-Accel-Buffering: {description: "With server-sent events, so that a proxy passes each on at once.", schema: {type: string, const: "no"}}
          content:
            application/json: {}
            application/octet-stream: {}
            text/event-stream: {}
        "409": {$ref: "#/components/responses/Problem"}
        "422": {$ref: "#/components/responses/Problem"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/namespaces/{namespace}/actors/{name}/{key}/ticket:
    post:
      operationId: ticket
      summary: Get a ticket for one stream
      description: It changes nothing. The ticket is good at any node for 20 s, unless the key's shard in this datacenter changes its leader.
      parameters:
        - $ref: "#/components/parameters/namespace"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/traceparent"
      responses:
        "200":
          description: What to send as `Berth-Ticket`.
          content:
            application/json:
              schema:
                type: object
                required: [ticket]
                properties:
                  ticket: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/namespaces/{namespace}/actors/{name}/{key}/output/{task}:
    get:
      operationId: output
      summary: Read a task's output
      description: |
        Sends what a task has emitted and goes on to emit, as server-sent events, until it has ended. It wakes nothing, and leaving cancels nothing.
        Every reader gets the same events in the same order. See [the guide](tasks.md#output).

        | Event | Data |
        |---|---|
        | unnamed, or `base64` | What was emitted. If a step emitted it, the field `step` names that. |
        | `retry` | `{"step", "discard"}`: that step runs again, and its last `discard` events are void. |
        | `reset` | All events so far are void, because the actor has lost state or was imported. The output starts again. |
        | `result`, or `result-base64` | What the task returned. It is the last. |
        | `problem` | A Problem, and the last. If it is retryable, ask again from the last `id`. |

        The `id` of a step's event ends with `/` and the step's name, percent-encoded, unless the reader connected before `berth upgrade finish`.
        What comes before any `/` is the same for every reader, and either form can be sent back.

        With `Accept: text/event-stream`, even an early error that will pass is a `problem` event, so that an `EventSource` connects again.

        A browser has only six HTTP connections to a node, so the route also takes a WebSocket, with the subprotocol `berth.accepted` and any pin as the parameter `berth-actor-id`.
        Its binary messages are the bytes of these events. An error before the first is one text message, a Problem.
      parameters:
        - $ref: "#/components/parameters/namespace"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/pin"
        - {name: task, in: path, required: true, schema: {type: string}, description: "The task's ID, which only a handler can give out."}
        - {name: Last-Event-ID, in: header, schema: {type: string}, description: The `id` of the last event that the reader has.}
        - {name: after, in: query, schema: {type: string}, description: "The same, if there is no such header."}
        - {name: berth-token, in: query, schema: {type: string}, description: "The token, for an `EventSource`, which can send no header."}
      responses:
        "200":
          description: The events. A comment comes every second or two while there are none.
          headers:
            X-Accel-Buffering: {schema: {type: string}, description: "`no`, so that nginx holds no event back."}
          content:
            text/event-stream: {}
        default: {$ref: "#/components/responses/Problem"}

  /v1/namespaces/{namespace}/actors/{name}/{key}/reschedule:
    post:
      operationId: reschedule
      summary: Restart the actor on another host of its home
      parameters:
        - $ref: "#/components/parameters/namespace"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/pin"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/repeats"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/traceparent"
      responses:
        "200":
          description: The earlier generation has stopped.
          headers:
            Berth-Actor-Id: {$ref: "#/components/headers/Berth-Actor-Id"}
            Berth-Generation: {$ref: "#/components/headers/Berth-Generation"}
            Berth-Home: {$ref: "#/components/headers/Berth-Home"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Actor"}
        "409": {$ref: "#/components/responses/Problem"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/namespaces/{namespace}/actors/{name}/{key}/move:
    post:
      operationId: move
      summary: Rehome the actor, with its ID and state
      parameters:
        - $ref: "#/components/parameters/namespace"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/pin"
        - $ref: "#/components/parameters/idempotencyKey"
        - $ref: "#/components/parameters/repeats"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/traceparent"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [home]
              additionalProperties: false
              properties:
                home: {type: string, examples: [eu-west]}
      responses:
        "200": {$ref: "#/components/responses/Actor"}
        "409": {$ref: "#/components/responses/Problem"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/namespaces/{namespace}/actors/{name}/{key}/connect:
    get:
      operationId: connect
      summary: Open a WebSocket to the actor, creating or waking it if needed
      description: |
        Messages, text or binary and up to 32 MiB, are the actor's own, with no envelope. So is the query, but for the parameters that start with `berth-`.
        The socket stays open while the actor sleeps, is rescheduled, moves or loses its host. When Berth closes it, the reason is an error's code, a colon and its detail. Only that of 1009 has no set form.
        A client's close is echoed only once the actor has handled every message before it. If one is given up, the answer has a code from the table instead.
        The actor's own close may cross the client's, with the same code and reason. To tell it from the echo, offer the subprotocol `berth.mark-closes` beside `berth.accepted`.
        The reason of the actor's close, and of most of Berth's, then comes after a zero byte, which the client must remove. A reason of 123 bytes has no room for that, and comes as it is.

        A browser gives its token by offering the subprotocols `berth.accepted` and `berth.token.TOKEN`. To outlast that token, send a text message
        of a zero byte, `berth-token `, and the next token, which must have the same subject and scope. The actor never sees such a message.

        A browser cannot see pings. With `berth-heartbeat=true` the node sends a text message of one zero byte whenever it has sent nothing for 2 s, so a longer silence means that it has gone.
        Before a message of over 16 KiB it sends a zero byte and that message's size in decimal, so that a client on a slow link can wait longer.
        On such a socket, a text of the actor's that starts with a zero byte comes with one more, which the client must remove.
        If the client also offers the subprotocol `berth.pieces`, a message of over 32 KiB comes as a text of a zero byte, `t` or `b` for its type, and its size, and then as binary messages of up to 32 KiB. The client joins those, and need never wait longer.

        | Close code | Reconnect? | Why |
        |---|---|---|
        | 1012 | yes | A message, either way, may have been lost; or the node is stopping. |
        | 1013 | yes | The client read too slowly, or the node had no room for its large message. With `berth-refusal=close`, also a retryable refusal. |
        | 1006 | yes | The connection broke. |
        | 1011 | no | The actor failed to handle a message, and saved nothing for it. No later one was handled, or will be. |
        | 1007, 1009 | no | A message was text and not UTF-8, or was too large. |
        | 1008 | no | With `berth-refusal=close`, a refusal that is not retryable. |
        | 4401 | with another token | Its token has expired, or its key has been withdrawn. |
        | 4403 | no | An operator has suspended its namespace, or revoked its token's subject. |
        | 4410 | no | The actor was destroyed. |
        | 1000, 3000 to 4999 | | The actor closed it. |
      parameters:
        - $ref: "#/components/parameters/namespace"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/key"
        - &berthHome {name: berth-home, in: query, schema: {type: string}, description: Where to create the actor. That needs the right to move.}
        - &berthCreate {name: berth-create, in: query, schema: {type: boolean, default: true}}
        - &berthActorId {name: berth-actor-id, in: query, schema: {type: string}, description: "Pins it, as the header Berth-Actor-Id does, which a browser cannot send."}
        - &berthToken {name: berth-token, in: query, schema: {type: string}, description: "The token, for a client that can give neither a header nor a subprotocol. Berth logs no URL, but a proxy may."}
        - &berthHeartbeat {name: berth-heartbeat, in: query, schema: {type: boolean, default: false}, description: Have the node send heartbeats among the messages.}
        - &berthRefusal {name: berth-refusal, in: query, schema: {type: string, enum: [close]}, description: "Refuse by opening the socket and closing it, since a browser cannot read an HTTP refusal. A client that offers the subprotocols berth.accepted and berth.refused is told which it is."}
      responses:
        "101": {$ref: "#/components/responses/Connected"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/namespaces/{namespace}/connect/{name}/{key}:
    x-last-parameter-takes-slashes: true
    get:
      operationId: connectByRoom
      summary: The same with the key last, for clients such as y-websocket that append a room to a URL. Slashes in the key need no escaping. Behind a proxy that cleans paths, use the route above with `berth-key`, as examples/yjs/join.ts does.
      parameters:
        - $ref: "#/components/parameters/namespace"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/key"
        - *berthHome
        - *berthCreate
        - *berthActorId
        - *berthToken
        - *berthHeartbeat
        - *berthRefusal
      responses:
        "101": {$ref: "#/components/responses/Connected"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/admin/status:
    get:
      operationId: status
      summary: The whole cluster, as this node can find it out
      tags: [operator]
      description: |
        The node asks every other that it has a way to, and waits at most 1.5 s; if that ran out, it asks those that answered once more. What it learns nothing of is marked
        `unreachable` or `unknown`, so the answer is 200 however much is broken. It is cheap enough to ask every second.
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/namespaces/{namespace}/actors/{name}/{key}:
    get:
      operationId: inspect
      summary: Where an actor runs, and its state, without waking it
      description: |
        It needs a token of the namespace's admin, or the cluster's.

        The actor's home answers, from what it has committed: that includes every write acknowledged before this request.
        Each page is from one moment, and the next page from a later one. If the actor is destroyed in between, that gets 409 `stale_actor`.
      parameters:
        - $ref: "#/components/parameters/namespace"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: The actor, and a page of its state. A page also ends after about 256 KiB.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Inspection"}
        "404": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Problem"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/namespaces/{namespace}/top:
    get:
      operationId: top
      summary: The busiest actors of a namespace, in every datacenter
      description: |
        It needs a token of the namespace's admin, or the cluster's.

        Every node counts the calls that end in the next few seconds, and the answer comes after that. Two may be under way for a namespace at once.
      parameters:
        - $ref: "#/components/parameters/namespace"
        - {name: by, in: query, description: "Rank by the time that handlers take, or by calls, refused ones included.", schema: {type: string, enum: [time, calls], default: time}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 20}}
        - {name: seconds, in: query, description: How long to count., schema: {type: integer, minimum: 1, maximum: 5, default: 2}}
      responses:
        "200":
          description: The busiest actor comes first.
          content:
            application/json:
              schema:
                type: object
                required: [seconds, actors]
                properties:
                  seconds: {type: number}
                  missing: {type: array, items: {type: string}, description: "The nodes that did not answer, and whose calls are left out."}
                  actors:
                    type: array
                    items:
                      type: object
                      required: [name, key, home, host, calls_per_second, refused_per_second, busy, handler_ms, wait_ms]
                      properties:
                        name: {type: string}
                        key: {type: string}
                        home: {type: string, description: "Empty, as its host is, if all its calls were refused."}
                        host: {type: string}
                        calls_per_second: {type: number, description: That its host answered.}
                        refused_per_second: {type: number, description: For overload.}
                        busy: {type: number, description: "The share of the time in which its handler ran, from 0 to 1."}
                        handler_ms: {type: number, description: The mean time of its handler.}
                        wait_ms: {type: number, description: "The mean of the rest of a call's time in its home: in queues, on the way to the host, and for its Save."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/namespaces:
    get:
      operationId: listNamespaces
      summary: The namespaces that this datacenter knows of
      tags: [operator]
      responses:
        "200":
          description: All of them, by name.
          content:
            application/json:
              schema:
                type: object
                properties:
                  namespaces: {type: array, items: {$ref: "#/components/schemas/Namespace"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/namespaces/{namespace}:
    parameters:
      - $ref: "#/components/parameters/namespace"
    get:
      operationId: getNamespace
      summary: A namespace's record, as this datacenter knows it
      description: It needs a token of the namespace's admin, or the cluster's.
      responses:
        "200": {$ref: "#/components/responses/Namespace"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteNamespace
      summary: Delete a namespace with all its actors, for good
      description: The first answer comes once that is decided. Repeat the request until it is done, which is when the state has left the nodes' files.
      tags: [operator]
      requestBody:
        required: true
        content:
          application/json: {schema: {type: object, required: [name], properties: {name: {type: string, description: The namespace again.}}}}
      responses:
        "200":
          description: How far it has come.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Progress"}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putNamespace
      summary: Create a namespace, or replace its record
      tags: [operator]
      description: |
        A majority of the voters decides it. The answer then waits, for at most 1.5 s, until all the others have it on disk.
        The body's `version` is the one that it replaces; leave it out to create. If that is not the latest, the answer is
        409 `conflict`, unless the latest is just what this request would have made: so a request can safely be repeated.
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Namespace"}
      responses:
        "200": {$ref: "#/components/responses/Namespace"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/declare-lost:
    post:
      operationId: declareLost
      summary: Vouch that a datacenter is off for good
      description: It is refused while any node of that datacenter is in reach. Its actors then come back from their standby's copies. Those that have none fail with `held_for_restore` until a restore or a release.
      tags: [operator]
      requestBody: {$ref: "#/components/requestBodies/Confirmation"}
      responses:
        "200": {description: A majority has saved it.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/vouch:
    post:
      operationId: vouch
      summary: Vouch that nodes of this node's datacenter are off, or that none of its disks is an old copy
      tags: [operator]
      description: |
        Each of the two ends one kind of wait, and the status says which is needed.
        The node passes this on to the others of its datacenter, and it holds for about 15 s. The status shows when the shards serve.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string, description: Of the datacenter.}
                "off":
                  type: array
                  items: {type: string}
                  description: Nodes that are off. Shards go on without them. A node that still answers is a bad request.
                cut_off:
                  type: boolean
                  description: No disk is an old copy, so shards serve their own actors even while the datacenter is cut off. A request must have this or `off`.
      responses:
        "200":
          description: Every node that answered has taken the operator's word.
          content:
            application/json:
              schema:
                type: object
                required: [missing]
                properties:
                  missing: {type: array, items: {type: string}, description: The datacenter's nodes that did not answer.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/upgrade/finish:
    post:
      operationId: finishUpgrade
      summary: Turn on what the new release adds, once every node runs it
      tags: [operator]
      description: |
        No node can go back to the last release afterwards. It is safe to repeat. Nothing is changed if a node runs an earlier release
        (`not_upgraded`) or does not answer (`unavailable`), unless that node's datacenter has been declared lost.
      responses:
        "200":
          description: The cluster is at the newest version that its nodes run.
          content:
            application/json:
              schema:
                type: object
                required: [cluster_version, unconfirmed]
                properties:
                  cluster_version: {type: integer}
                  unconfirmed: {type: array, items: {type: string}, description: The nodes that have yet to say that they know. They learn it by themselves.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/backup/discard:
    post:
      operationId: discardCopies
      summary: Erase the copies of actors that one shard of a datacenter has set aside
      tags: [operator]
      description: For `berth backup discard`. Such a copy may be all that is left of some answered writes. It needs `berth upgrade finish`, and is safe to repeat.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [datacenter, shard, older_than_ms]
              properties:
                datacenter: {type: string}
                shard: {type: integer}
                older_than_ms: {type: integer, description: Only those that were set aside at least so long ago.}
                namespace: {type: string, description: "Only this one's. The default is those of all."}
                from: {type: string, description: "The last answer's `next`."}
      responses:
        "200":
          description: These are erased.
          content:
            application/json:
              schema:
                type: object
                required: [copies, bytes, next]
                properties:
                  copies: {type: integer}
                  bytes: {type: integer}
                  next: {type: string, description: "Unless it is empty, the shard has more to look at. Ask again with this as `from`."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/backup:
    post:
      operationId: backup
      summary: Read a part of a backup
      tags: [operator]
      description: For `berth backup`. The body is a `Backup` of proto/berth/v1/backup.proto.
      requestBody:
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: A `BackedUp`.
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/restore:
    post:
      operationId: restore
      summary: Offer a part of a backup to its actors' home
      tags: [operator]
      description: For `berth restore`. The body is a `Restore` of proto/berth/v1/backup.proto.
      requestBody:
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: A `Restored`.
          content:
            application/octet-stream: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/restore/hold:
    post:
      operationId: hold
      summary: Also hold actors that have older state
      tags: [operator]
      description: Their calls fail with `held_for_restore` until they are restored, as those of actors with no state do anyway. It is safe to repeat.
      responses:
        "200": {description: Every datacenter that can be reached knows.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/restore/release:
    post:
      operationId: release
      summary: End every hold, and accept the losses so far
      tags: [operator]
      description: Actors that were not restored go on with older state, or with none. It covers no later loss.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                datacenter: {type: string, description: Accept only the losses of this datacenter. The default is those of all.}
                afresh: {type: boolean, description: "Also let an actor with no state and no hook for lost state start empty, and wake every affected actor once, to be told."}
      responses:
        "200": {description: Every datacenter that can be reached knows.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/nodes:
    post:
      operationId: addNode
      summary: Add a node to this node's datacenter
      description: It needs no other datacenter, and can safely be repeated. See docs/operations/nodes.md.
      tags: [operator]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, address]
              properties:
                name: {type: string, description: One that no node has ever had.}
                address: {type: string, description: The host:port of its TLS listener.}
                address_from: {type: object, additionalProperties: {type: string}, description: "Other addresses, for the nodes of the datacenters that are named."}
                url: {type: string, description: Where HTTP clients reach it.}
      responses:
        "200":
          description: The `cluster` of the new node's file.
          content:
            application/json: {schema: {type: object}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/nodes/{node}:
    delete:
      operationId: removeNode
      summary: Have a node of this node's datacenter leave
      description: It answers at once. The node is in the status until its replicas have moved, and it has stopped.
      tags: [operator]
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The `cluster` of a node's file.
          content:
            application/json: {schema: {type: object}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/datacenters:
    post:
      operationId: addDatacenter
      summary: Add a datacenter
      description: It needs every datacenter that is not lost, and can safely be repeated. See docs/operations/datacenters.md.
      tags: [operator]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, nodes]
              properties:
                name: {type: string, description: One that no datacenter has ever had.}
                nodes: {type: array, items: {type: object}, description: "One, or at least three, each as for adding a node."}
      responses:
        "200":
          description: The `cluster` of the new nodes' files.
          content:
            application/json: {schema: {type: object}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/retire:
    post:
      operationId: retire
      summary: Take the next steps toward retiring a datacenter
      description: The first request begins its evacuation. Take away its vote, and repeat this until it is done, with `begun` so as to undo no cancellation. See docs/operations/datacenters.md.
      tags: [operator]
      requestBody:
        required: true
        content:
          application/json: {schema: {type: object, required: [name], properties: {name: {type: string}, begun: {type: boolean}}}}
      responses:
        "200":
          description: How far it has come.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Progress"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/evacuate:
    post:
      operationId: evacuate
      summary: Begin to empty a datacenter, or let it take actors again
      description: It answers once every shard has decided. The status shows the progress. See docs/operations/datacenters.md.
      tags: [operator]
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Evacuate"}}
      responses:
        "200":
          description: What was asked.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Evacuate"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin/voters:
    get:
      operationId: voters
      summary: Which datacenters vote, or are about to
      tags: [operator]
      responses:
        "200":
          description: How far the last change has come.
          content:
            application/json: {schema: {$ref: "#/components/schemas/VotersProgress"}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: changeVoters
      summary: Change which datacenters vote
      description: It answers at once. Repeat it until every shard is done. See docs/operations/datacenters.md.
      tags: [operator]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [voters]
              properties:
                voters: {type: array, items: {type: string}, description: Two to five names.}
                begun: {type: boolean, description: "As in the last answer. The request is then refused as `conflict` if another command has named other voters since."}
      responses:
        "200":
          description: How far the change has come.
          content:
            application/json: {schema: {$ref: "#/components/schemas/VotersProgress"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes:
    get:
      operationId: nodes
      summary: Where this datacenter's nodes are, but for any that are leaving
      description: A request that names none of them as its host, as one through a load balancer does, gets an empty list. Any token that may call will do.
      responses:
        "200":
          description: Their URLs.
          content:
            application/json:
              schema:
                type: object
                required: [urls]
                properties:
                  urls: {type: array, items: {type: string}}
                  self: {type: string, description: "The URL of the node that the request named as its host. If the client dialled another, a proxy has rewritten the request, and the client should ignore the list."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/frames:
    get:
      operationId: frames
      summary: A WebSocket that carries many requests at once, in Berth's own protocol
      description: |
        The TypeScript client uses this on Node.js. Its binary messages, joined together, are the frames that the Go client sends under TLS,
        starting with a `Hello` in the role `CLIENT`. The token is that of this request, and any token that may call will do.
        Each request in a frame is checked against it, as over HTTP.
      responses:
        "101":
          description: The connection carries frames from here on.
        default: {$ref: "#/components/responses/Problem"}
  /console:
    get:
      operationId: console
      summary: The web console
      description: Its files need no token. It asks for one of the cluster's admin before it shows anything.
      security: []
      responses:
        "302":
          description: To `/console/`.
          headers:
            Location: {required: true, schema: {type: string, enum: [/console/]}}
  /console/{file}:
    x-last-parameter-takes-slashes: true
    get:
      operationId: consoleFile
      summary: One of the console's files, or with no name its page
      security: []
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}, example: icon.svg}
      responses:
        "200":
          description: The file.
          headers:
            Accept-Ranges: {schema: {type: string}}
            Content-Security-Policy: {required: true, schema: {type: string}}
          content:
            "*/*": {}
        "404":
          description: There is no such file.
          headers:
            Content-Security-Policy: {schema: {type: string}}
  /debug/pprof/{profile}:
    get:
      operationId: profile
      summary: A profile of the node, for `go tool pprof`
      tags: [operator]
      parameters:
        - {name: profile, in: path, required: true, schema: {type: string}, example: heap}
      responses:
        "200":
          description: As Go's net/http/pprof serves it, which also has parameters and errors of its own.
          content:
            "*/*": {}
        default: {$ref: "#/components/responses/Problem"}
  /healthz:
    get:
      operationId: health
      summary: Is the process alive?
      security: []
      responses:
        "200": {description: It is.}
  /readyz:
    get:
      operationId: ready
      summary: Has the node caught up, and does every shard serve?
      description: "While all the nodes of a datacenter are ready, any one of them may be stopped. It goes off first when a node is told to stop, and while the node is much slower than the others of its datacenter."
      security: []
      responses:
        "200": {description: It is.}
        "503": {$ref: "#/components/responses/Problem"}
  /servingz:
    get:
      operationId: serving
      summary: Should a load balancer send the node requests?
      description: "It answers as /readyz does, except while some of the datacenter's shards have stopped and others serve. It then fails only if the node is stopping, is slow, or has yet to hear which namespaces there are. Once it has passed, it also does not fail because a replica of the node's has fallen behind its leader."
      security: []
      responses:
        "200": {description: It should.}
        "503": {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: metrics
      summary: Metrics for Prometheus
      description: It needs a monitor's token or the cluster's admin's, unless the node has an open namespace.
      responses:
        "200":
          description: The text exposition format.
          content:
            text/plain: {}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, bearerFormat: JWT}

  requestBodies:
    Confirmation:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [name]
            properties:
              name: {type: string, description: Of the datacenter.}

  parameters:
    namespace: {name: namespace, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}, example: default}
    name: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}, example: counter}
    key:
      name: key
      in: path
      required: true
      description: Any UTF-8, up to 1,024 bytes.
      schema: {type: string, minLength: 1, maxLength: 1024}
      example: board-7
    limit:
      name: limit
      in: query
      description: The most that the page may hold.
      schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
    cursor:
      name: cursor
      in: query
      description: That of the page before. It does not expire, and any node takes it.
      schema: {type: string}
    pin:
      name: Berth-Actor-Id
      in: header
      description: |
        Pins the request to one actor. It then never creates, and never reaches the key's next actor:
        a dead ID gets 409 `stale_actor`.
      schema: {$ref: "#/components/schemas/ID"}
    timeout:
      name: Berth-Timeout-Ms
      in: header
      description: |
        How long the node may try, which also bounds a handler's deadline. Any request about an actor takes it.
        It counts from when the request's first byte reached the node's machine, and the request never starts after it.
      schema: {type: integer, minimum: 1, default: 9500, description: More counts as 9500.}
    traceparent:
      name: traceparent
      in: header
      description: W3C Trace Context, which goes on to the handler with any `tracestate`. One that is malformed is ignored.
      schema: {type: string}
    idempotencyKey:
      name: Idempotency-Key
      in: header
      description: |
        Repeating a request to the same actor under the same key does not do it twice. The key's next actor has
        not heard of it, so pin the repeat as well; but a repeat of a destroy spares later actors for at least 10 minutes. An actor remembers a call for 10 minutes of awake time, and its
        last 256 moves and reschedules. One that loses its state forgets all but the moves. A key belongs to the
        token's subject. Using it again for a different method, body or change gets 409 `idempotency_key_reused`.
      schema: {type: string, minLength: 1, maxLength: 256}
    repeats:
      name: Berth-Repeats
      in: header
      description: |
        Says that the `Idempotency-Key` is only for retries within 30 s, each with `Berth-Actor-Id`, as one that an SDK chose is.
        A later repeat of a call still writes nothing, but may get `idempotency_key_reused` in place of its reply.
        A destroy is not remembered in its key's binding. Nor is a move to the present home of an actor that does not fail over.
      schema: {type: string, enum: [soon]}

  headers:
    Berth-Actor-Id:
      description: The actor. Beside an error, the one that the request may have reached; pin any retry to it.
      schema: {$ref: "#/components/schemas/ID"}
    Berth-Durability:
      description: |
        Where the state that a call's answer shows is on disk: `local` is two disks of the actor's home, and `replicated` is two datacenters.
        Every successful call has it, and so has the `actor_error` of a replicated call.
      schema: {type: string, enum: [local, replicated]}
    Berth-Generation:
      description: Rises each time that the actor starts somewhere.
      schema: {type: integer}
    Berth-Home:
      description: The actor's datacenter.
      schema: {type: string}
    Berth-Node-Slow:
      description: Present on any answer about an actor while this node is much slower than the others of its datacenter. Send further requests to another.
      schema: {type: boolean}
    Berth-Host:
      description: The name of the process that ran the call. Empty if the actor was destroyed before its saved reply got out.
      schema: {type: string}
    Server-Timing:
      description: |
        Where a call's time went, in milliseconds: `gateway`, `network`, `queue`, `handler`, `save`, and their `total`. See operations/monitoring.md.
        A call that fails has it too, unless its request or its token is refused before it reaches a gateway.
      schema: {type: string}

  responses:
    Connected:
      description: The actor has accepted the connection.
      headers:
        Berth-Actor-Id: {$ref: "#/components/headers/Berth-Actor-Id"}
        Berth-Generation: {$ref: "#/components/headers/Berth-Generation"}
        Berth-Home: {$ref: "#/components/headers/Berth-Home"}
        Berth-Host: {$ref: "#/components/headers/Berth-Host"}
    Namespace:
      description: A namespace's record.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Namespace"}
    Actor:
      description: The key's actor.
      headers:
        Berth-Actor-Id: {$ref: "#/components/headers/Berth-Actor-Id"}
        Berth-Home: {$ref: "#/components/headers/Berth-Home"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Actor"}
    Problem:
      description: |
        | Status | Code | Retryable | Meaning |
        |---|---|---|---|
        | 400 | `bad_request` | no | A name, key, ID, header, parameter or body is malformed. |
        | 400 | `unknown_home` | no | No datacenter has that name, it has been declared lost, or it is not among the namespace's `datacenters`. A call or a get-or-create gets this only if its key has no actor. |
        | 401 | `unauthenticated` | no | There is no token, or it is bad, has expired, or its key has been withdrawn. |
        | 403 | `forbidden` | no | The token does not allow this, or the web page is not among the origins. |
        | 403 | `quota_exceeded` | no | It would take the namespace or the actor past a quota. `detail` names the quota and the command that raises it. |
        | 403 | `namespace_suspended` | no | An operator has suspended the namespace. |
        | 403 | `subject_revoked` | no | An operator has revoked the token's subject. |
        | 404 | `not_found` | no | The key has no actor. |
        | 404 | `unknown_namespace` | no | The cluster has no such namespace. |
        | 404 | `unknown_actor_name` | no | No host runs actors of that name. |
        | 404 | `unknown_method` | no | The actor has no such method. |
        | 404 | `unknown_route` | no | The path is none of those on this page. |
        | 405 | `method_not_allowed` | no | See the `Allow` header. |
        | 409 | `stale_actor` | yes | That actor has been destroyed. Resolve the key again; do not repeat the pin. |
        | 409 | `confirm_actor` | yes | Only for a get-or-create that has `tombstone`. Repeat it with the one in this answer. |
        | 409 | `conflict` | no | Somebody else has made or changed the namespace, or a later command has undone this one. |
        | 409 | `idempotency_key_reused` | no | The `Idempotency-Key` was already used for a different request to this actor. Or this is a repeat that must not run, and its first reply is no longer kept. |
        | 409 | `not_upgraded` | no | It needs `berth upgrade finish`, or hosts of the new release; or that command needs every node to run the new release. |
        | 409 | `still_heard` | no | The datacenter is not lost: someone still hears it. |
        | 409 | `parts_lost` | no | A call that was to stream had already succeeded. Repeat it without streaming for its result. |
        | 409 | `task_cancelled` | no | The task whose output was read has been cancelled. |
        | 410 | `state_lost` | no | The actor's home lost its state. |
        | 413 | `too_large` | no | Something exceeds its limit. |
        | 422 | `actor_error` | no | The actor returned an error, given in `detail`. The call saved nothing. |
        | 429 | `overloaded` | yes | Berth has more work than it can do. Send less, and repeat only a small share. |
        | 500 | `actor_panic` | no | The handler panicked, and only its host's log says how. The call saved nothing. |
        | 500 | `task_failed` | no | The task whose output was read has given up, for the reason in `detail`. |
        | 426 | `upgrade_required` | no | The route takes only a WebSocket. |
        | 503 | `unavailable` | yes | A node, a shard or the actor's home cannot be reached. Or the actor is quarantined for a while, because it may be killing its hosts. |
        | 503 | `no_majority` | yes | This needs a majority of the voting datacenters, and it cannot be reached. |
        | 503 | `no_host` | yes | No host can run the actor just now. |
        | 503 | `held_for_restore` | yes | The actor lost its state, and waits for an operator to restore it. |
        | 503 | `not_replicated` | yes | The call asked for `replicated`, and no second datacenter confirmed its state. Unless `executed` is `no`, its write may be saved at home. |
        | 503 | `stream_broken` | yes | A stream was cut off. A repeat is a new run, and starts from its first part. |
        | 504 | `actor_timeout` | no | The handler overran its kind's own time limit. The call saved nothing. |
        | 504 | `timeout` | yes | No answer came in time. |
        | 507 | `disk_full` | yes | A disk of the actor's home is full, or nearly so. Reads, deletes and destroys still work. |
      headers:
        Berth-Durability: {$ref: "#/components/headers/Berth-Durability"}
        Berth-Actor-Id: {$ref: "#/components/headers/Berth-Actor-Id"}
        Berth-Generation: {$ref: "#/components/headers/Berth-Generation"}
        Berth-Home: {$ref: "#/components/headers/Berth-Home"}
        Berth-Host: {$ref: "#/components/headers/Berth-Host"}
        Server-Timing: {$ref: "#/components/headers/Server-Timing"}
        Www-Authenticate:
          description: With 401.
          schema: {type: string, enum: [Bearer]}
        Retry-After:
          description: Seconds, with 429 and 503.
          schema: {type: integer}
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}

  schemas:
    Progress:
      type: object
      required: [done]
      properties:
        done: {type: boolean}
        waiting: {type: string, description: "What is left, for people."}
    Evacuate:
      type: object
      required: [name]
      properties:
        name: {type: string}
        cancel: {type: boolean}
        begun: {type: boolean, description: "Set in an answer. A request with it changes nothing, and is refused as `conflict` if another command has undone the first."}
        emptied: {type: boolean, description: "In the answer to such a request: every shard has decided that it has no actor there."}
    VotersProgress:
      type: object
      required: [voters, shards, shards_done]
      properties:
        voters: {type: array, items: {type: string}}
        shards: {type: integer}
        shards_done: {type: integer, description: Those of which every datacenter that is not lost knows that they have these voters alone.}
        waiting_for: {type: array, items: {type: string}, description: The datacenters that the other shards wait for.}
        begun: {type: boolean, description: The first shard has taken up the voters that the request named.}
    Namespace:
      type: object
      properties:
        name: {$ref: "#/components/schemas/Name"}
        version: {type: integer, description: 0 for one that the cluster was founded with and that has never been changed.}
        limits:
          type: object
          description: By name, such as `requests_per_second`. Each holds at every node by itself. One that is left out has the node's default. The quotas `actors`, `keys`, `state_bytes` and `actor_bytes` hold for the whole cluster.
          additionalProperties: {type: integer}
        quotas:
          type: object
          description: Only in answers. The quotas in force, whether set or by default. One that is left out is unlimited.
          additionalProperties: {type: integer}
        usage:
          type: object
          description: Only in answers. What the namespace stores in the whole cluster, as this node last heard.
          properties:
            actors: {type: integer}
            keys: {type: integer}
            state_bytes: {type: integer}
            receipt_bytes: {type: integer}
        origins:
          type: array
          description: The web pages that may use it, such as `https://app.example.com`, `https://*.example.com`, `http://localhost:*` or `*`.
          items: {type: string}
        standby:
          type: string
          enum: ["on", "off"]
          description: |
            Whether its actors' state is copied to a second datacenter. Turning it off erases the copies. A PUT that leaves it out keeps it as it is.
            A namespace that predates `berth upgrade finish` has none until an operator chooses, and is not copied.
        datacenters:
          type: array
          items: {type: string}
          description: |
            The only datacenters that may hold its actors' state. It is left out if any may. A PUT that leaves it out keeps it as it is, and an empty list clears it.
            A PUT that changes it succeeds only once every datacenter obeys it. State that is outside then moves in, and the status's `residency` says when it has.
        suspended: {type: boolean, description: "Its requests are refused, and its hosts are disconnected. Nothing is deleted."}
        revoked_subjects:
          type: array
          description: Its tokens that have one of these as their `sub` are refused.
          items: {type: string, minLength: 1}
        unconfirmed:
          type: array
          description: In the answer to a PUT, the datacenters that will learn of it only once they can be reached.
          items: {type: string}
    Name: {type: string, pattern: "^[A-Za-z0-9._-]{1,64}$"}
    ID: {type: string, pattern: "^[0-9a-hjkmnp-tv-z]{20}$"}
    Actor:
      type: object
      required: [id, home]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        home: {type: string}
    Page:
      type: object
      required: [actors]
      properties:
        actors:
          type: array
          items:
            type: object
            required: [name, key, id, home]
            properties:
              name: {$ref: "#/components/schemas/Name"}
              key: {type: string}
              id: {$ref: "#/components/schemas/ID"}
              home: {type: string}
        cursor: {type: string, description: Asks for the next page. The last has none.}
    Inspection:
      type: object
      required: [id, home, awake, generation, entries]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        home: {type: string}
        awake: {type: boolean}
        host: {type: string, description: The name of the process that runs it. Only while it is awake.}
        generation: {type: integer, description: "While it is asleep, its next will be higher. It is 0 if the actor is new."}
        state_lost: {type: boolean, description: "Its home lost its state, and no hook has restored it yet."}
        state_as_of: {type: string, format: date-time, description: "The state is an older one, from a backup or a disk that went back, and complete only up to this time. Its hook for lost state has yet to be told."}
        state: {$ref: "#/components/schemas/Value", description: "The typed state. Only on the first page, and only if it has been saved."}
        sockets: {type: integer, description: "How many connections it has saved, up to 1,000. It is 0 after the first page."}
        alarms:
          description: Up to 20 of its alarms, the earliest first. Only on the first page.
          type: array
          items:
            type: object
            required: [name, due, failures]
            properties:
              name: {type: string}
              due: {type: string, format: date-time}
              failures: {type: integer, description: How often its hook has failed.}
              error: {type: string, description: "About the first 100 bytes of its last error. Its host's log has the rest. A host of 0.1.0 records none."}
        tasks:
          description: Its unfinished tasks, and then the latest 20 others. Only on the first page.
          type: array
          items:
            type: object
            required: [id, name, status, started_at, output_bytes]
            properties:
              id: {type: string}
              name: {type: string}
              status: {type: string, description: "`running`, `completed`, `failed` or `cancelled`."}
              started_at: {type: string, format: date-time}
              waiting: {type: boolean, description: "It sleeps, waits or backs off, and needs no host meanwhile."}
              waits_until: {type: string, format: date-time}
              output_bytes: {type: integer}
              error: {type: string, description: "Why it ended, or else its last error since a step finished."}
        entries:
          description: What handlers have put under keys of their own, in the byte order of those.
          type: array
          items:
            type: object
            required: [key, value]
            properties:
              key: {type: string}
              key_base64: {type: string, description: "The exact key, if it is not UTF-8."}
              value: {$ref: "#/components/schemas/Value"}
        cursor: {type: string, description: Asks for the next page. The last has none.}
    Value:
      description: Stored bytes, in the first of three forms that fits them. An empty value has only its size.
      type: object
      required: [size]
      properties:
        size: {type: integer, description: In bytes.}
        json: {description: Any JSON value.}
        text: {type: string}
        base64: {type: string}
    Status:
      type: object
      required: [node, dc, time, namespaces, problems, datacenters, links, nodes, shards, hosts, wait_bounds_ms]
      properties:
        node: {type: string, description: The node that gathered this.}
        dc: {type: string, description: Its datacenter.}
        residency:
          description: One for each namespace that has a list of `datacenters`.
          type: array
          items:
            type: object
            required: [namespace, datacenters, version, met, actors_outside, copies_outside]
            properties:
              namespace: {type: string}
              datacenters: {type: array, items: {type: string}}
              version: {type: integer, description: That of the namespace's record in which the list last changed.}
              met: {type: boolean, description: "Every shard obeys the list, and has found nothing outside it. After a change, wait until two statuses half a second apart say so."}
              unconfirmed: {type: array, items: {type: string}, description: The datacenters in which some shard has not said that it obeys every list.}
              actors_outside: {type: integer}
              copies_outside: {type: integer}
              obstacle: {type: string, description: Why some of those cannot leave for now.}
        retired: {type: array, items: {type: string}, description: The datacenters that have been retired. They are in no other list.}
        cluster_version: {type: integer, description: "The cluster's version, which `berth upgrade finish` raises."}
        time: {type: string, format: date-time}
        namespaces: {type: array, items: {type: string}}
        problems:
          description: What is wrong, the worst first. It is empty when all is well.
          type: array
          items:
            type: object
            required: [severity, summary, advice]
            properties:
              severity: {type: string, enum: [error, warning], description: "With an error, some requests fail."}
              dc: {type: string, description: "The datacenter that it is about, if it is about one."}
              summary: {type: string, description: "What is wrong, and why."}
              advice: {type: string, description: What to do.}
        datacenters:
          type: array
          items:
            type: object
            required: [name, state]
            properties:
              name: {type: string}
              state:
                type: string
                enum: [ok, degraded, unreachable, lost]
                description: Degraded if a problem is about it or it reaches no majority, unreachable if none of its nodes answered, and lost if an operator has declared that.
              voter: {type: boolean, description: "It counts toward the majority that a create, destroy or move needs."}
              joining: {type: boolean, description: "It has been added, and some shard has yet to hear it serve."}
              archive:
                type: object
                description: Its newest pass, once `berth archive` has stored one.
                required: [began, age_seconds]
                properties:
                  began: {type: string, format: date-time, description: The archive has all that was acknowledged before.}
                  age_seconds: {type: number}
                  every_seconds: {type: number, description: "How often a pass is due, unless that one was made with `--once`."}
                  unread_actors: {type: integer, description: Those that it could not read.}
              set_aside:
                type: object
                description: If it keeps copies that may have writes which their actors lack. Only `berth backup discard` erases them.
                required: [copies, bytes, counting]
                properties:
                  copies: {type: integer}
                  bytes: {type: integer, description: Of their states.}
                  counting: {type: boolean, description: Some shard has yet to give its whole count.}
              evacuation:
                type: object
                description: From when an operator asks for one until it is cancelled.
                required: [done, shards_done, actors_left, copies_left, copies_kept, copies_set_aside, progress]
                properties:
                  done: {type: boolean, description: "It is home to no actor, and holds no copy that another datacenter could hold."}
                  shards_done: {type: integer}
                  actors_left: {type: integer}
                  copies_left: {type: integer}
                  copies_kept: {type: integer, description: Those that no other datacenter may hold.}
                  copies_set_aside: {type: integer, description: "Those that only `berth backup salvage` reads."}
                  counting: {type: boolean, description: Some shard has yet to give its counts.}
                  retiring: {type: boolean, description: Some shard has begun to retire it.}
                  progress: {type: string, description: "The same for people, with whatever is in the way."}
              failover:
                type: object
                description: Only if it runs a kind that fails over by itself, or has done.
                required: [actors]
                properties:
                  actors: {type: integer, description: Those that would fail over from this home.}
                  obstacle: {type: string, description: "Why they would not, if it died now."}
                  stopped_shards: {type: integer, description: "Its shards in which they do not run, for lack of a lease."}
                  last:
                    type: object
                    description: The latest failover from this home.
                    required: [at, cause, shards, actors, actors_left, summary]
                    properties:
                      at: {type: string, format: date-time}
                      cause: {type: string, enum: [silent, no_lease], description: "Nobody heard it, or it was heard but could get no lease."}
                      kinds: {type: array, items: {type: string}, description: "Some of its kinds that fail over, as namespace/name."}
                      shards: {type: integer}
                      actors: {type: integer}
                      actors_left: {type: integer, description: Those that have yet to get a home again.}
                      summary: {type: string, description: The same for people.}
              rebalancing: {type: boolean, description: "Replicas or leaders are moving between its nodes, or are about to."}
              copied_until:
                type: string
                format: date-time
                description: Only while none of its nodes answers. Other datacenters have every write that it answered before this time, in the namespaces that have a standby. Absent if some shard has no complete copy in reach.
              standby:
                type: object
                description: Where the state of its actors is copied. Absent if none of its nodes answers, or if no namespace is copied.
                required: [datacenters, lag_seconds]
                properties:
                  datacenters: {type: array, items: {type: string}, description: "Usually one, but each shard chooses for itself. Empty if none has been in reach."}
                  lag_seconds: {type: number, description: The age of the oldest write that the standby may lack.}
                  steady_lag_seconds: {type: number, description: "The same for only the actors that are in no backlog. A cut, an election or a new standby leaves one."}
                  backlog_actors: {type: integer, description: How many actors are known to be in a backlog. A search may find more.}
                  unknown_shards: {type: integer, description: "How many shards have no leader that gives a figure, which is usually none. They may be any time behind, and `lag_seconds` is then at least 3."}
                  seeded_percent: {type: integer, description: Only while some namespace has yet to be copied in full.}
        links:
          description: One for each pair of datacenters.
          type: array
          items:
            type: object
            required: [a, b, state]
            properties:
              a: {type: string}
              b: {type: string}
              state:
                type: string
                enum: [up, cut, unknown]
                description: Up if some node at one end and some node at the other hear each other directly. Unknown if neither end answered.
              round_trip_ms: {type: number, description: "The least among those pairs of nodes, each measured within the last second or so."}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        shards:
          description: One for each shard in each datacenter.
          type: array
          items:
            type: object
            required: [dc, shard, state, replicas]
            properties:
              dc: {type: string}
              shard: {type: integer}
              state: {type: string, enum: [serving, waiting, leaderless, unknown]}
              leader: {type: string}
              term: {type: integer}
              replicas: {type: array, items: {type: string}, description: "The nodes that hold it, its preferred leader first."}
              learner: {type: string, description: "The node that it is being copied to, in place of the last of those; or empty."}
              suspended: {type: string, description: "One of its replicas that fell silent, and does not vote until it has caught up. A learner takes its place. Usually empty."}
              waiting: {type: string, description: Why it does not serve.}
              vouched: {type: boolean, description: "It serves its own actors on an operator's word, and has no vote until it has heard from the other datacenters."}
        hosts:
          description: Those that are connected to a node that answered.
          type: array
          items:
            type: object
            required: [name, dc, version, kinds, awake, concurrency, draining, silent, slow, full]
            properties:
              name: {type: string}
              dc: {type: string}
              version: {type: integer, description: "That it declared, or 0."}
              kinds: {type: array, items: {type: string}, description: Each is `namespace/name`.}
              awake: {type: integer, description: How many actors it has awake.}
              concurrency: {type: number, description: "How many of its handlers have lately run at a time, on average. It is 0 for a host of release 0.3.0."}
              full: {type: boolean, description: "It is near its memory budget, and gets no new actors."}
              draining: {type: boolean}
              silent: {type: boolean, description: "It has missed its heartbeats, and is about to lose its actors."}
              slow: {type: boolean, description: "It answers much more slowly than the other hosts of one of its kinds, and gets no new actors."}
        traffic:
          description: The 32 busiest namespaces of the last few seconds, busiest first, summed over the nodes that answered. Absent if there was none.
          type: array
          items:
            type: object
            required: [namespace, requests_per_second, refusals_per_second]
            properties:
              namespace: {type: string}
              requests_per_second: {type: number, description: Including those that were refused.}
              refusals_per_second: {type: number}
              subjects:
                description: Its 8 busiest subjects.
                type: array
                items:
                  type: object
                  required: [subject, requests_per_second, refusals_per_second]
                  properties:
                    subject: {type: string, description: "The token's `sub`. For a narrowed token with none, its bounds in parentheses."}
                    requests_per_second: {type: number}
                    refusals_per_second: {type: number}
        wait_bounds_ms:
          description: The upper bounds of the buckets of every `waits`, rising.
          type: array
          items: {type: number}
    NodeStatus:
      description: |
        An unreachable node has only its name, datacenter, state, standing and replicas. Counts run from `started`. To plot a rate, take
        the differences between two answers node by node, leave out a node whose `started` differs, and then add them up.
      type: object
      required: [name, dc, state]
      properties:
        name: {type: string}
        dc: {type: string}
        state: {type: string, enum: [ready, waiting, slow, unreachable]}
        standing: {type: string, enum: [active, leaving]}
        replicas: {type: integer, description: How many shards it holds.}
        speed: {type: number, description: "From 0.01 to 1, beside the other nodes of its datacenter."}
        cost: {type: number, description: What the shards that it leads and holds cost it. Leaders are placed so as to even out cost over speed.}
        waiting: {type: string, description: Why it is not ready.}
        version: {type: string, description: "Its release and commit, as `berth --version` prints them."}
        started: {type: string, format: date-time}
        disk_bytes: {type: integer}
        memory:
          description: Its memory budget, what it holds, and the same for each share of the budget.
          type: object
          required: [budget_bytes, resident_bytes, shares]
          properties:
            budget_bytes: {type: integer}
            resident_bytes: {type: integer}
            shares:
              type: array
              items:
                type: object
                required: [name, bytes, used_bytes]
                properties:
                  name: {type: string}
                  bytes: {type: integer}
                  used_bytes: {type: integer}
        decisions:
          description: Creates, destroys and moves that this node saw through, by whether one wide-area round was enough.
          type: object
          required: [fast, slow]
          properties:
            fast: {type: integer}
            slow: {type: integer}
        operations:
          description: |
            The requests that callers made of this node, by operation: `call`, `get_or_create`, `lookup`, `lookup_authoritative`,
            `destroy`, `reschedule`, `move`. One that has had none is left out. A call that goes to another datacenter is counted where it came in.
            What a WebSocket asks of its actor counts as calls.
          type: object
          additionalProperties:
            type: object
            required: [count, failed, wait_sum_ms, waits]
            properties:
              count: {type: integer}
              failed: {type: integer, description: How many of those Berth could not serve. A caller's mistake or an actor's error is not among them.}
              wait_sum_ms: {type: number}
              waits:
                description: How many waited for longer than the bound before, and up to this bucket's. Zeros at the end are left out.
                type: array
                items: {type: integer}
    Problem:
      description: RFC 9457 problem details.
      type: object
      required: [type, title, status, detail, code, retryable, executed]
      properties:
        type: {type: string, const: "about:blank"}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        code: {type: string}
        retryable: {type: boolean, description: A new request may succeed.}
        executed:
          type: string
          enum: ["no", "maybe"]
          description: With "no", the request never will take effect. With "maybe", it may have, or may yet.
        cut_off:
          type: boolean
          description: With `unavailable`, the actor's home has been out of reach for seconds, or a shard that the request needs has had no leader for seconds or waits for other datacenters, or the actor's home is lost and its heir has no room yet. Wait seconds before a retry, as after `no_majority`.
        fence:
          type: string
          description: With `unavailable`, for a call that has `Berth-Attempt`. Another try has succeeded without writing, or has failed, or the actor cannot rule that out, as after a loss of state. So even a first try may get it. If you never had its answer, try again at once with this as `Berth-Fence`.
        ends_doubt:
          type: boolean
          description: With `disk_full` or a handler's failure, for a call that has `Berth-Attempt` and has been repeated. No other try has taken effect either, and none will.
        tombstone:
          type: string
          description: With `confirm_actor`, what the get-or-create must name in order to create the key's next actor.
        stream_opened:
          type: boolean
          description: The call streams, and failed after its handler could start but before its first part. A retry would be a second run.
