# F900: one corrupt block in one node's change log stalls a slot

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** A stream through the zone of the damaged node stayed open and delivered nothing, although two zones had the block.
- **Cause:** A probe reads no block, so the node kept claiming the range, and the reader chose it again in every round.
- **Fix:** A read that finds damage records the block's range as a gap. The node serves the changes below and above it, and answers for the gap that it will never have it. So the reader takes the gap from another zone, or reports 55000 if none has it.
  Raising the floor past the block was rejected, because two zones with different damaged blocks would then lose a slot.
- **Test:** `TestReaderBypassesCorruptBlocks`.
