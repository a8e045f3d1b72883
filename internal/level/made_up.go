//go:build nextlevel

package level

const madeUpLevels = 1
