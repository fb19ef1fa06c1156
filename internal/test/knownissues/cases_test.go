package knownissues

// testCases is in the order of README.md: worst first.
var testCases = []testCase{
	// Lost data.
	{"F015", eraseInSwappedTable, oneRegion, deterministic, `^the backup lost the value`},
	{"F015", eraseReusedKeysDuringTakeOver, oneRegion, race, `^the backup lost the values`},
	{"F015", reuseKeyBeforeTakeOverWithoutRestoredBackup, oneRegion, deterministic, `^the backup lost the value`},
	{"F338", eraseReusedKeyBeforeSecondSuccessor, oneRegion, deterministic, `^the backup lost the value`},
	{"F339", eraseHolderDeletedBeforeTakeOver, oneRegion, deterministic, `^an erased value remains in the backup$`},
	{"F340", eraseHolderOfSeveralAdoptedBackups, oneRegion, deterministic, `^an erased value remains in the backup$`},
	{"F352", eraseKeyReplacedBeforeAdoptedBackup, oneRegion, deterministic, `^the backup lost the value`},
	{"F284", eraseFormerOwnerAfterRestore, oneRegion, deterministic, `^the backup lost the value`},
	{"F285", eraseFormerOwnerAfterRedeclaration, oneRegion, deterministic, `^the backup lost the value`},
	{"F010", restoreAfterUncommittedErasure, oneRegion, race, `^the restore applied an erasure`},
	{"F143", recoverFromZoneWithNodeDown, newShortRetentionSettings(), race, lastCheckpointPattern},
	{"F098", rebuildRegionAfterKeyChange, twoRegions, race, `^XX001.*was lost`},
	{"F343", recoverKeylessZonesPastRetention, newKeylessSettings(), race, `^eu-c-1 is not ready`},
	newPackageCase("F178"),
	{"F147", drawBackedUpKeyWithoutBackupDirectory, oneRegion, race, `^the sequence reused the key`},

	// Wrong answers.
	{"F374", recoverWriteThatDependsOnLostTransfer, newRareCheckpointSettings(), race, `^half of the transfer remains$`},
	{"F375", acceptForkWhileOtherRegionsAreDown, newForkSettings(), race, `^eu-c has exited`},
	{"F024", setSequenceBeforeConflict, nil, race, `^setval took effect after 23505`},
	{"F229", insertFromLockingQuery, nil, deterministic, `^2 receipts`},
	{"F229", selectFromJoinedLockingQuery, nil, deterministic, `^2 refunds`},
	{"F229", fetchModifiedRowUnderLimit, nil, deterministic, `^0A000.*since modified`},
	{"F185", filterByUndividedConjunction, nil, deterministic, `^2 charges`},
	{"F185", filterAfterCostlierRoutine, nil, deterministic, `^1 charge `},
	{"F228", filterWritingSubqueryByNegation, nil, deterministic, `^2 charges`},
	{"F228", sortByRepeatedNextval, nil, deterministic, `^2 rows with two different values`},
	{"F040", truncateBeforeFill, nil, deterministic, `^55000`},
	newPackageCase("F168"),

	// Residency and erasure.
	{"F102", eraseWhileNodeIsDown, oneRegion, deterministic, `^an erased value remains on eu-c`},
	{"F100", restartIsolatedNodeAfterErasure, twoNodesPerZone, race, `^an erased value remains on eu-a`},
	{"F058", eraseSourceOfCopyBehindAnother, twoRegions, race, `^an erased value remains on eu-a`},
	{"F347", restoreBackupOfDrill, oneRegion, deterministic, `^the restore returned an erased value$`},
	{"F347", adoptBackupOfDrill, oneRegion, deterministic, `^an erased value remains in the adopted backup$`},
	{"F209", takeOverWithoutRestoredBackup, oneRegion, deterministic, `^the successor serves an erased value$`},
	{"F055", eraseAfterLateLinkAndMove, oneRegion, deterministic, `^an erased value remains in the backup$`},
	{"F378", storeRandomDefaultFromErrorMessage, nil, deterministic, `^a shared random value became personal$`},
	{"F067", repeatValueInLargeLoad, nil, deterministic, `^us reads the personal value$`},
	{"F066", guessLockKeyAbroad, nil, deterministic, `unkeyed hash`},
	{"F060", lookUpErasedValueInOldSnapshot, nil, race, `^40001`},
	{"F118", eraseSubjectInDoubt, twoRegions, race, `^55P03`},
	{"F061", eraseLargeSubject, compressedRegion, deterministic, `^53200`},
	{"F011", eraseAfterCopyAndSwap, oneRegion, deterministic, `^55000.*another data subject`},
	{"F011", eraseAfterTruncationOfOwnerlessRow, oneRegion, deterministic, `^55000.*another data subject`},
	{"F011", eraseInTableWithRenamedTablesName, oneRegion, deterministic, `^55000.*may name another data subject`},

	// Memory and availability.
	{"F146", rebootZoneWhileAnotherIsDown, twoRegions, race, `^eu commits nothing`},
	{"F169", writeAcrossSkewedRegions, twoRegions, race, `^55R01`},
	{"F099", failTwoOfFiveRegions, fiveRegions, race, `^55P03`},
	{"F195", replaceNodesOnBothSidesOfCut, threeRegions, race, `^55R01.*"world"`},
	newPackageCase("F085"),
	{"F084", replayLargeInsert, lowMemoryRegion, race, `^the replica used \d+ MiB`},
	{"F271", loopWithLimitOutsideLockingQuery, compressedRegion, deterministic, `^53200`},
	{"F306", deleteSubjectsInLoopWithBackup, oneRegion, race, `^(57014|40003)`},
	{"F348", backUpDuringLargeErasure, compressedRegion, race, `^the backup failed without a fault$`},
	newPackageCase("F205"),

	// False errors and misleading reports.
	{"F108", sendWholeTransactionWithSavepoint, nil, race, `^40001`},
	{"F137", readResultBeforeSync, nil, deterministic, `^40001`},
	{"F317", resendBlockThatReadsDroppedColumn, nil, deterministic, `^42703`},
	{"F358", callRoutineInFailedReadWithClaimedKey, nil, deterministic, `^23505`},
	{"F160", callReplacedFunctionInCut, threeRegions, race, `^55R01`},
	{"F162", prepareStaleReadAfterDDLInCut, threeRegions, race, `^55R01`},
	{"F130", copyForOverAMinute, oneRegion, race, `^72000`},
}
