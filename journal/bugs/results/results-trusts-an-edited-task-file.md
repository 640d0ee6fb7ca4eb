# `results` trusted an edited public file

**Found by** a model tester, on 0.8.0. With its branches sorted, a change of +31% showed as -23%.

**Cause.** Only files with slices were checked.

**Fix.** The ID of any other is checked against its parameters. An ID that other software chose binds nothing, and cannot be checked.

**Test.** `a_file_whose_labels_have_been_edited_is_refused`.
