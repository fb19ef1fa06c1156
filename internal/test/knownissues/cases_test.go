package knownissues

// testCases is in the order of docs/known-issues.md: worst first.
var testCases = []testCase{
	// Lost data and wrong answers.
	{"F1230", restoreBeforeLoadUpToSequenceLimit, oneRegion, deterministic, `^the sequence repeats a key of the newer backup$`},
	{"F1487", salvageRowWithValueAbroad, twoRegions, deterministic, `^the column loses NOT NULL$`},
	{"F1320", addPrimaryKeyWithHome, nil, deterministic, `^the consumer has \[1\]$`},
	{"F938", copyRowThatVersion3Validated, oneRegion, deterministic, `^23514`},
	{"F1520", updateLaterColumnUnderExpandedRowCondition, nil, deterministic, `^P0001`},

	// Residency and erasure.
	{"F942", eraseAfterDeclarationFollowingContinuousBackup, oneRegion, deterministic, `^the erasure of a rider without cards is not acknowledged`},
	{"F471", recoverFromZoneThatMissedErasure, oneRegion, deterministic, `^the recovered region returns an erased value$`},
	{"F452", takeOverWithoutSubjectKey, oneRegion, deterministic, `^the successor returns an erased value$`},
	{"F456", takeOverAfterUpgradeOfDrill, oneRegion, deterministic, `^an erased value remains in the backup$`},
	{"F102", eraseWhileNodeIsDown, oneRegion, deterministic, `^an erased value remains on eu-c`},
	{"F100", restartIsolatedNodeAfterErasure, twoNodesPerZone, race, `^an erased value remains on eu-a`},
	{"F058", eraseSourceOfCopyBehindAnother, twoRegions, race, `^an erased value remains on eu-a`},
	{"F055", eraseOwnerBetweenBackupAndDeclaration, oneRegion, deterministic, `^an erased value remains in the backup$`},
	{"F940", createRoutineBeforeItsTable, nil, deterministic, `^the literal crossed a border$`},
	{"F1467", repeatValueReturnedInJSON, nil, deterministic, `^us reads the personal value$`},
	{"F067", repeatValueInLargeLoad, nil, deterministic, `^us reads the personal value$`},
	{"F066", guessLockKeyAbroad, nil, deterministic, `unkeyed hash`},
	{"F060", lookUpErasedValueInOldSnapshot, nil, race, `^40001`},
	newPackageCase("F923"),
	{"F118", eraseSubjectInDoubt, twoRegions, race, `^55P03`},
	{"F061", eraseLargeSubject, compressedRegion, deterministic, `^53200`},
	{"F011", eraseAfterCopyAndSwap, oneRegion, deterministic, `^55000.*belonged to another subject`},

	// Memory and availability.
	{"F1484", cutOffFirstRegionPastRetentionOfWorld, shortRetentionRegions, race, `^55000`},
	{"F850", exchangeUniqueValuesBetweenSlices, nil, deterministic, `^the consumer has a unique value twice$`},
	{"F936", truncateBesideAnUnreadSlot, nil, deterministic, `^the consumer has \[\]$`},
	{"F146", rebootZoneWhileAnotherIsDown, twoRegions, race, `^eu commits nothing`},
	{"F169", writeAcrossSkewedRegions, twoRegions, race, `^55R01`},
	{"F099", failTwoOfFiveRegions, fiveRegions, race, `^55P03`},
	{"F195", replaceNodesOnBothSidesOfCut, threeRegions, race, `^55R01.*"world"`},
	newPackageCase("F085"),
	{"F084", replayLargeInsert, lowMemoryRegion, race, `^the replica used \d+ MiB`},
	{"F271", loopWithLimitOutsideLockingQuery, compressedRegion, deterministic, `^53200`},
	{"F348", backUpDuringLargeErasure, compressedRegion, race, `^the backup failed without a fault$`},
	newPackageCase("F205"),

	// False errors and misleading reports.
	{"F1443", migrateTableWithErasingTrigger, nil, deterministic, `^0A000.*domicile.erase in a transaction with DDL`},
	{"F889", upsertReferenceThroughReadingTrigger, nil, deterministic, `^42501.*a reference cannot be stored`},
	{"F1364", restoreDumpInParallel, oneRegion, deterministic, `cannot truncate`},
	{"F1413", createTriggerFunctionForSharedColumn, nil, deterministic, `^42501`},
	{"F818", readDeletedRowAcrossSwitch, oneRegion, race, `^72000`},
	{"F108", sendWholeTransactionWithSavepoint, nil, race, `^40001`},
	{"F137", readResultBeforeSync, nil, deterministic, `^40001`},
	{"F496", waitAfterSetvalInMigration, nil, deterministic, `^40P01`},
	{"F317", resendBlockThatReadsDroppedColumn, nil, deterministic, `^42703`},
	{"F931", prepareResendOfDroppedTable, nil, deterministic, `^42P01`},
	{"F358", callRoutineInFailedReadWithClaimedKey, nil, deterministic, `^23505`},
	{"F383", pollErasureAfterBackupIsUnmounted, oneRegion, deterministic, `^the status changed from committed to pending$`},
	{"F402", pollStatusAtIsolatedNode, newLinkDelaySettings("eu", "us"), race, `^the status changed from committed to pending$`},
	{"F160", callReplacedFunctionInCut, threeRegions, race, `^55R01`},
	{"F162", prepareStaleReadAfterDDLInCut, threeRegions, race, `^55R01`},
	{"F130", copyForOverAMinute, oneRegion, race, `^72000`},
}
