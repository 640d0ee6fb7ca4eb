# A second `--input` dropped the first

Found by a model tester, working on the clients.

**How it showed.** `upload --input a.txt --input b.txt` sent only the second file, and exited with 0.

**Cause.** Every option could override itself, so that the options for resuming could be added to a command.

**Fix.** A second `--input` is refused. So is a second `--at` or `--lines`, unless it resumes one upload.

**Cost.** Those command lines now fail.

**Test.** `an_upload_refuses_a_second_input_time_or_choice_of_lines`.
