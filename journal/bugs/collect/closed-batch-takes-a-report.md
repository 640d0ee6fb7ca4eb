# A batch took reports after its stage was `closed`

**Found by** a model tester, on 0.8.0. 11 of 40 such uploads were accepted, and counted.

**Cause.** The stage followed control's seal, of which the lanes hear later. A first attempt only weakened the manual's words.

**Fix.** The stage is `filling` until the lanes have the seal. A held poll spreads it itself, since the Helper may be out. One that may not be held
goes by control's record that the Helper has been asked. That costs such a poll one more read.

**Test.** The case of this name.
