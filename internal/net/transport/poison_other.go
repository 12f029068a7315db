//go:build !race

package transport

const poisons = false
