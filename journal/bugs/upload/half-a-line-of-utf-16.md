# Half a line of a UTF-16 file was uploaded

**Found by** a model, from reading the code.

**How it showed.** If a UTF-16 file was still being written when `upload` opened it, its unfinished last line, `12` of `1234`,
passed as a measurement.

**Cause.** The check for a last line that has grown took any zero byte for a line's end, and every digit of UTF-16 has one.

**Fix.** It compares whole characters, in the encoding that the file's byte order mark names.

**Cost.** None.

**Test.** `half_a_line_of_utf_16_is_no_measurement`.
