# S602 to S607. Stores that AWS's own tools read, and we did not

**Found by** a tester who gave the same servers to boto3, to GDAL and to us.

| Id | How it showed | The cause | The fix |
|---|---|---|---|
| S602 | A bucket outside the default region was refused with `AuthorizationHeaderMalformed` or a bare 301 | The answer's region was not used | `store::regions` signs the request again for that region, and remembers it. Only a host of Amazon's is renamed |
| S603 | An endpoint as `HOST:PORT` gave several panics | It reached `object_store` unchecked | It is refused by the variable's name, as AWS's own tools do. Google's libraries take it for plain HTTP, and so do we |
| S604 | `%2B` in a URL was sent as `+`, which S3 takes for a space, and `%2F` as a slash | The path was decoded, and `object_store` quoted it in its own way | The path travels as it was spelt. It is still decoded once, to refuse a hidden `..` |
| S605 | One key such as `tiles//run.log` made `tiles/*.tif` unreadable | `object_store` refuses a whole page for one key that it cannot name | `store::stray_keys` turns that entry into a folder with replacement characters |
| S606 | An answer of 400 or 410 for a missing `.aux.xml` made a raster unreadable | Only 401, 403 and 404 could mean "absent" | 410 is 404. 400 is treated as a denial, so it means absent only if a made-up name gets no 404 either |
| S607 | An empty `AWS_REGION` was signed as the region, and an empty token was sent | `object_store` takes every variable that is set | Empty ones are left out, and all are trimmed |

To drop a stray key from the page would have been simpler. But `2020//a.tif` is what a careless join of paths makes, and under `**/*.tif` the map would then have had a hole without a word.

The tests are in `tests/test_store_addresses.py`. Nothing ran against Amazon's own hosts, so their renaming has only a unit test.
