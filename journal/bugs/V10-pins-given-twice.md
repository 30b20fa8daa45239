# V10. A second `--pins` dropped the first

**Found by** a tester of updates and vector files.

**How it showed.** The package's command took two reviewers' files, and applied only the last.

**The cause.** argparse keeps a flag's last value.

**The fix.** All the package's parsers refuse a repeated flag, as the program does.

**Test.** `test_a_flag_that_is_given_twice_is_refused`.

**Cost.** A script that overruled a flag by repeating it must give it once.
