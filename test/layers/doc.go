// Package layers holds no code, only the tests of who may use what, and that the map in docs/architecture.md is true.
//
// Protocol packages must stay pure, or the simulator could not replay a seed. The SDKs
// must stay light, since they are built into other people's programs.
package layers
