package message

// SubmitWithCopies is a Submit from another region whose personal section the receiver builds. Its payload is a list of
// txn.ValueCopy, and then that of the Submit.
const SubmitWithCopies Kind = 161
