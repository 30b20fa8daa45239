# S22, S23. One user's text in another's terminal or map

**How it showed.** `seamline jobs` printed the escape sequences and the forged row in a model's name (S22). The keys of an upload's `map.reading` went into a fetched `.vrt` or `.tif` as markup (S23).

**Cause.** Only a job's name was checked, and only the values of metadata were escaped.

**Fix.** All that the program prints, a node's log and Python's exceptions spell out control characters, and those that reverse a line, as JSON does. So `--json` keeps its meaning.
In listings, reasons and the names of published files, line breaks are spelt out too. Keys of metadata are escaped.

**Tests.** `test_no_text_of_one_users_writes_to_anothers_terminal` and `test_a_jobs_owner_cannot_put_markup_into_a_map_that_another_fetches` in `tests/cluster/test_access.py`, and `test_another_users_text_is_only_text_on_the_page` in `test_page.py`.

**Cost.** None.
