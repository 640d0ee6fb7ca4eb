# An error printed a private key

Found by a model tester, following up leads.

**How it showed.** A credential or offer that held its JSON as one string was quoted whole. `upload --input` quoted a line of
any file.

**Cause.** Serde's messages quote the value or name that they could not use, and so did ours for a measurement.

**Fix.** Messages about JSON and TOML drop every quoted string, and any name that could be a key or token, in the library
too. A measurement is quoted only if it is short and like a number. A damaged PEM line is not quoted.

**Cost.** Some messages give only the key or line, and not the value.

**Test.** `a_secret_in_the_wrong_shape_or_place_is_never_quoted`, `a_secret_file_is_not_quoted` and
`a_credential_that_is_one_string_is_not_quoted`.
