# TL12. Beside a list of paths, the time axis of pins or of a guide was ignored

**Found by** a tester of the clients.

**How it showed.** Pins in an xarray whose only date was 2020 held on all three dates. A guide's dates became the bands of one guide. There was no error.

**Cause.** `by_date` knew only the dimension that `time=` names, and a list of paths has none.

**Fix.** An xarray that lacks the model's time axis is split along its own, which is known by its name, by a coordinate of times, or by having the series' dates. Each part goes to the date of that name, and a name such as 2020 stands for any time within that year. A date that the series lacks is refused. A guide with a single date still holds for all.

**Tests.** `test_pins_hold_only_on_their_own_dates_beside_paths` and `test_a_guide_for_each_date_may_be_one_xarray_beside_paths`.

**Cost.** At first a guide's dimension of months or seasons was always taken for dates, which was BR3.
