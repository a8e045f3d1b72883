//go:build !nextlevel

package level

const madeUpLevels = 0
