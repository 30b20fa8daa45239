//! A request that was refused for good has no effect, then or later.

use seamline_protocol::Request;

use super::{config, job};
use crate::agenda::{MILLI, SECOND};
use crate::client::{Client, Role};
use crate::referee::Violation;
use crate::toy::Toy;
use crate::world::World;

/// R16. Every packet comes again, up to 20 s later. By then the job that could not be forgotten has been cancelled.
#[test]
fn a_repeat_of_a_refused_request_is_refused_too() -> Result<(), Violation> {
    let mut world = World::staged(config(3), 3, vec![job("toy", Toy::in_a_row(3, 100), SECOND)]);
    let owner = |request| Client { job: 0, request, role: Role::Owner };
    world.run_until(|world| world.known[0].round >= 2)?;
    let id = world.scenario.jobs[0].id();

    world.cluster.network.weather.repeat_percent = 100;
    for number in 0..100 {
        world.employ(number * 5 * MILLI, owner(Request::Forget(id)));
    }
    world.run_for(1)?;
    assert!(!world.known[0].forgotten);
    // From here on the job has no excuse.
    world.known[0].forgetting = false;
    world.employ(0, owner(Request::Cancel(id)));
    world.run_for(30)?;
    world.conclude()
}
