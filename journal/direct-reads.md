# Direct reads

## Problem

A read cost about 75 µs against a budget of 40. A [forwarded statement](statement-forwarding.md) built a snapshot, a result and a portal's rows at
its gateway, and a transaction, a workspace and another result at its owner. If it overlapped its read index, it often ran twice.

## Design

The gateway encodes the call, and hands it to the group that waits for the same read index. The owner runs the compiled plan on a store without a
workspace, and writes `DataRow` messages. Anything but a brief success is declined, and `Execute` then gives the result or the error.
