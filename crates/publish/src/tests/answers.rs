//! What a log remembers of its commits.

use seamline_io::OutputError;

use super::maps::{self, Site};
use super::versions::sites;
use crate::{Draft, Step};

fn commit(draft: &Draft, step: &Step, answer: u64) -> Result<(), OutputError> {
    let mut contents = maps::write(draft, answer)?;
    contents.about = serde_json::json!({});
    step.record(&answer.to_string(), None, &mut contents.about);
    draft.commit(&contents, &|_| Ok(())).map(drop)
}

fn names(site: &Site) -> Vec<u64> {
    site.log().answers().unwrap().iter().map(|answer| answer.name.parse().unwrap()).collect()
}

#[test]
fn every_answer_is_remembered_in_its_order() {
    for site in sites("map.tif") {
        for answer in 1..=11 {
            commit(&site.claim(), &Step::Once, answer).unwrap();
            assert_eq!(names(&site), Vec::from_iter(1..=answer));
        }
    }
}

#[test]
fn a_second_run_of_a_step_does_not_replace_what_has_followed_the_first() {
    for site in sites("map.tif") {
        let step = Step::Named("night".into());
        let [first, rival, second] = [(); 3].map(|()| site.claim());
        commit(&first, &step, 1).unwrap();
        commit(&rival, &Step::Once, 2).unwrap();
        assert!(matches!(commit(&second, &step, 1), Err(OutputError::Overtaken { .. })));
        assert_eq!(site.answers(), [2]);
    }
}
