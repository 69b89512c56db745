# Checking every field of saved evidence

## Problem

A receipt with an altered `trigger_time` verified: the CLI added the field for the reader, and the verifier deleted it. A person reads
such a field first, and takes exit status 0 as its confirmation.

`TestEveryFieldOfSavedEvidenceIsChecked` looks for the whole kind. It changes each value of each kind of evidence, repeats each field
with another value, and adds fields to each object. That test and a reading of the parsers found these further holes:

| Accepted without a check | Now |
|---|---|
| Anything beside a nested receipt, such as `"included": true` once the proof is deleted | A claim needs signed data that shows it |
| The first of two equal field names, also in another case. `encoding/json` keeps the last | Refused |
| The file's copy of a roster change that the verifier already knew | Compared, or verified again |
| An approval of the exchange on a change that needs none | Verified if present |
| The anchor of a raw `GetInclusion` response, which was dropped | Must match the root and some roster, and still counts as no anchor |
| Schedule records of another round, in an unanchored inclusion proof | Must cover the round |

## Choices

- Refusals and a lookup's round numbers have no signature. Refusing them would break saved responses that the docs call evidence, so
  `verify` names them as not signed.
- `encoding/json/v2` refuses repeated names, but needs an experiment that every user of the SDK would have to set. A scan of the already
  validated bytes takes 35 lines. My first version decoded each record twice, which made `BenchmarkVerifyFile` up to a third slower,
  because one goroutine parses the file. The stream now keeps a copy of the bytes that the decoder consumes.
- A receipt that names an unknown roster waits until the other files are read, so the order of the arguments does not matter and standard
  input is read once.
