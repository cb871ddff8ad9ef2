# B429: errors for UTF-16 files, and `~` in a fleet file

**Found by** saving the sample files as Windows tools do, and by typing `~/secrets`.

**UTF-16.** The parsers named an unknown instruction or character, with a zero byte in the message. Valid TOML has no zero byte, and
a program has one only in a comment. So the two parsers name it, and the encoding, for every file that they read. Converting the
text was rejected: without a byte order mark the encoding is a guess.

**`~`.** The path was relative, so `fleet init` made a directory named `~`, which invites `rm -r ~`. Expanding it was rejected, because
the operator and the nodes are different users. It is refused for every path of a fleet file, unless that directory exists, so that
a fleet which already has one still starts.

**Tests.** `test_errors_name_the_encoding` and `test_fleet_file_creates_no_directory_named_tilde` in tests/cli/test_programs.py.
