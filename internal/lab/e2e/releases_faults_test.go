//go:build heavy

package e2e

import "testing"

func TestAnUpgradeSurvivesCrashes(t *testing.T) { checkFixtures(t, "crashes") }

func TestAnUpgradeSurvivesAForcedRecovery(t *testing.T) { checkFixtures(t, "forced") }
