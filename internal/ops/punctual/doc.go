// Package punctual is for the load generator and the delay proxy, whose lateness would be taken for Berth's.
package punctual
