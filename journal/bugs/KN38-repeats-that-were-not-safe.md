# KN38. Three repeats that were not safe

**Who found it.** The developers of 0.6.0, who left them as leads.

**How it showed.** A repeated `learn --validate` wrote its weights again. An update older than the last 127 was refused. `POST /v1/jobs` got 400 once its input had been deleted.

**The cause.** The validation read the weights on their way to OUT. The lineage had a cap. A request that only names its model was compared only after the model had been opened.

**The fix.** The validation reads a draft that is never committed. [The log remembers its answers](../a-log-remembers-its-answers.md) without a cap. A job records the words by which its model was named, and those count if the model can no longer be opened.

**Test.** `test_a_repeated_validation_leaves_later_weights_alone`, `test_a_log_remembers_its_first_answers_after_any_number_of_updates` and `test_a_request_finds_its_job_after_its_input_has_been_deleted` in `tests/cluster/test_repeated_steps.py`.

**The cost.** The same request also finds its job if the input has been replaced by one that cannot be opened.
