# U207. The page showed an update as an empty map

**Found by** a tester of clients and access.

**How it showed.** The map was blank, the download failed with advice that failed too, and the settings read `config [object Object]`.

**The cause.** An update's status looked like any labeling's, though the cluster has only the tiles that it has solved. Its settings were the two fields of its task.

**The fix.** The page knows an update by those fields, which older jobs have too, and lists the labeling's own settings. It and the routes for labels say where an update's labels are.

**Test.** `test_the_page_offers_only_what_it_has_of_an_update`.

**Cost.** The page no longer draws an update's tiles while it runs.
