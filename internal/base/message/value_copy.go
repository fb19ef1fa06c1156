package message

// SubmitWithCopies is a Submit from another region whose personal section the receiver builds. Its payload is a list of
// txn.ValueCopy, and then that of the Submit.
const SubmitWithCopies Kind = 161

// ValuesTooLarge answers a SubmitWithCopies that was dropped because its rows hold too many bytes of personal values. Its
// payload is the record's txn.ID.
const ValuesTooLarge Kind = 107
