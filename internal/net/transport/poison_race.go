//go:build race

package transport

const poisons = true
