# Region generations

**Problem.** A node that `recover` had abandoned could return and discard the only copy of a commit ([F178](bugs/bug-f178-given-up-node-rejoins.md)). Each earlier fix
looked for a fork in one log, and missed the entries that the node did not know to be committed. Such a node could also vote or send batches during the recovery.

**Design.** A recovery gives each of its regions a new generation. Peer connections carry a hash of the cluster ID and of all generations. A node that
learns of a generation of its own region, in which its disk took no part, exits.

| Question | Choice | Rejected |
|---|---|---|
| Which disks belong to a generation? | Those that stored it as *prepared*, before any node adopted it | Node names: a wiped node's old disk has the same one. A disk ID: a restored copy has the same one. One phase: a participant that heard of the generation from a peer first would exit |
| How is it numbered? | By the time, above every known one, plus a random part | A counter: an interrupted command and its repetition would use one number for different disks |
| What must match? | All regions' generations | Only those of the two ends: a node that has missed the recovery could relay for the abandoned one |
| Is the exclusion stored on the abandoned disk? | No, its files stay as they are | A marker. Without one, that node exits only once it reaches a peer that knows of the recovery |

**Cost.** Every peer connection of the cluster is dialed again once for each recovery. A disk without lost commits is excluded too.

**What failed.** `AdoptSoleID` gave an empty disk the ID before the generations, so a second recovery of a single region stopped the empty disks.

**Not covered.** Two abandoned zones that return together, and reach no other node, still form a quorum with each other.
