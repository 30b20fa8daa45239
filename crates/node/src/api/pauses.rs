//! A pause is told once for each of its causes. A store's errors differ in their objects, ports, times and ids, and would
//! otherwise make an event of every failed request.

use std::collections::BTreeSet;

/// A reason goes from the general to the particular, in clauses that end with a colon. So many of them make its cause.
const CLAUSES: usize = 3;

/// The causes that a reader has been told of, in the pause that still holds.
#[derive(Default)]
pub(crate) struct ToldCauses(BTreeSet<String>);

impl ToldCauses {
    /// Notes a reason, and says whether its cause is new.
    pub fn is_news(&mut self, reason: &str) -> bool {
        let words = reason.split(": ").take(CLAUSES).flat_map(str::split_whitespace);
        let is_particular =
            |word: &&str| word.contains('/') || word.trim_start_matches('(').starts_with(char::is_numeric);
        self.0.insert(words.filter(|word| !is_particular(word)).collect::<Vec<_>>().join(" "))
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_cause_is_news() {
        let mut told = ToldCauses::default();
        let reasons = [
            ("there is no leader: the store s3://b/c fails: no access to c/packs/1-0d: PUT in 3 ms", true),
            ("there is no leader: the store s3://b/c fails: no access to c/id: GET in 4 ms", false),
            ("there is no leader: the store s3://b/c fails: it does not answer", true),
            ("the job needs 2.0 GiB (2147483648 bytes) of memory", true),
            ("the job needs 2.5 GiB (2684354560 bytes) of memory", false),
        ];
        assert_eq!(reasons.map(|(reason, _)| (reason, told.is_news(reason))), reasons);
        told.clear();
        assert!(told.is_news(reasons[0].0));
    }
}
