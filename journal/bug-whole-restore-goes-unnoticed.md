# Open: whole restore goes unnoticed

Listed by a model, from the limits of release 0.6.0.

**What remains.** A restore of every disk and witness can go unnoticed: in its last minute, after 32 elections, or from three former voters.

**Outlook.** Have the partner record control's position before each release. Take a beat that is too old as doubt. With both operators restored, no memory is left.

**Fix.** None has been tried since that release.

**Test.** None is expected to fail yet.
