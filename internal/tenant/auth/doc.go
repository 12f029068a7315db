// Package auth decides who may do what. docs/security.md is its description for users.
//
// A token is a JWT, signed with Ed25519, for one cluster. A node's Gate checks it against a file of public
// keys and nothing else, so a datacenter that is cut off goes on as before. The result is a Pass, which
// answers for any number of requests without a lock, an allocation or a signature.
//
// No error made here quotes a token.
package auth
