# P402: `export` to a store wrote a local folder

**Who found it.** A tester of files and outputs.

**How it showed.** `export -o s3://maps/model` said that it had written there. The bucket was empty, and the files lay in `./s3:/maps/model`.

**The cause.** The name was taken as a path, and all its folders were made. So it was in Python's `save` of a model and in `rasterize`. A search for the same mistake found `--state` and `cluster up`.

**The fix.** Each refuses a URL.

**Tests.** `test_urls_as_folders.py`.
