//! Trains on one thread and prints each round's seconds and objective, for `benches/blending.py`.
//!
//!     race SCENES LABELS SECONDS blended LAG|default
//!     race SCENES LABELS SECONDS nested|nested-warm TOLERANCE

use std::error::Error;
use std::time::Instant;

use seamline_job::SceneSource;
use seamline_learn::{LearnConfig, Learning, Nested, Plan};
use seamline_model::{Isa, Lockstep, Wrapped};
use serde_json::Value;

fn main() -> Result<(), Box<dyn Error>> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [scenes, labels, seconds, method, setting] = &words[..] else { return Err("see the head of race.rs".into()) };
    let is_blended = method == "blended";
    let lag = if is_blended { setting.parse().ok() } else { Some(1) };
    let config =
        LearnConfig { labels: labels.parse()?, tolerance: 0.0, max_rounds: u32::MAX, lag, ..LearnConfig::default() };
    let placing = &Default::default();
    let reading = seamline_job::FeatureReading { bands: None, scores: None, is_trusted: false, placing };
    let scenes = SceneSource::describe(scenes, &Default::default(), reading)?.open()?;
    let census = seamline_learn::Census::take(&scenes, &config, &[], &[], &seamline_learn::OneThread)?;
    let (plan, focus, _) =
        Plan::survey((&scenes, &census), &config, &[], None, false, &seamline_learn::OneThread, Isa::best())?;
    let program = Learning::new(scenes, (&plan, focus.as_ref()), &config, Isa::best())?;
    let tolerance = if is_blended { 0.0 } else { setting.parse()? };
    let nested = Wrapped(Nested { program: &program, tolerance, keeps_messages: method == "nested-warm" });

    let (mut job, start) = (Lockstep::new(if is_blended { &program } else { &nested }), Instant::now());
    while start.elapsed().as_secs_f64() < seconds.parse()? {
        let decision = job.step()?;
        if let Some(report) = &decision.report {
            println!("{} {}", start.elapsed().as_secs_f64(), serde_json::from_str::<Value>(report)?["objective"]);
        }
        if decision.ending.is_some() {
            break;
        }
    }
    Ok(())
}
