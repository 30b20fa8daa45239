//! Whether a job fits a cluster.

use seamline_model::Needs;

use crate::api::{Estimate, Profile, Refusal, Submission};
use crate::codec::encoded_len;
use crate::control::leader::nodes::Nodes;
use crate::job::plan::{Plan, job_memory, usual_time};
use crate::runtime::context::Context;

/// No node has this much memory, and below it a plan's sums cannot overflow.
const TILE_BYTES_MAX: u64 = 1 << 44;

/// The largest cluster that a dry run would suggest.
const NODES_MAX: usize = 10_000;

pub fn sum(amounts: impl Iterator<Item = u64>) -> u64 {
    amounts.fold(0, u64::saturating_add)
}

/// The disk for a job's copies and ledgers, and for the tiles that `memory` has no room for.
pub fn disk_needed(plan: &Plan, nodes: usize, memory: u64) -> u64 {
    let spare = memory.saturating_sub(plan.memory_needed(nodes));
    let spilled = plan.spill_disk().saturating_mul(plan.shards.into()).saturating_sub(spare);
    let copies = plan.copy_disk().saturating_mul(u64::from(plan.shards) * u64::from(plan.replicas));
    sum([copies, spilled, plan.ledger_bytes().saturating_mul(nodes as u64)].into_iter())
}

pub fn shortage(resource: &str, needed: u64, available: u64) -> String {
    format!("the job needs {} of {resource}, and {} are available", show_bytes(needed), show_bytes(available))
}

/// An amount for people, and exactly.
fn show_bytes(bytes: u64) -> String {
    let power = (bytes.max(1).ilog2() / 10).min(5);
    match power {
        0 => format!("{bytes} bytes"),
        _ => {
            let unit = ["KiB", "MiB", "GiB", "TiB", "PiB"][power as usize - 1];
            format!("{:.1} {unit} ({bytes} bytes)", bytes as f64 / (1u64 << (10 * power)) as f64)
        }
    }
}

/// What a job needs of these nodes if it has them to itself.
pub fn estimate(plan: &Plan, nodes: &[&Profile]) -> Estimate {
    let memories = || nodes.iter().map(|node| job_memory(node.memory));
    let (memory_available, disk_available) = (sum(memories()), sum(nodes.iter().map(|node| node.disk)));
    let (memory_needed, disk_needed) =
        (plan.memory_needed(nodes.len()), disk_needed(plan, nodes.len(), memory_available));

    let mut short = Vec::new();
    let room = sum(memories().map(|memory| plan.shards_in(memory)));
    if room < plan.shards.into() && memory_needed > memory_available {
        short.push(shortage("memory", memory_needed, memory_available));
    } else if room < plan.shards.into() {
        let shards = u64::from(plan.shards).div_ceil(nodes.len().max(1) as u64);
        let each = sum([plan.node_memory(), plan.task_memory(), plan.shard_claim().saturating_mul(shards)].into_iter());
        short.push(shortage("memory on each node", each, memories().min().unwrap_or(0)));
    }
    if disk_needed > disk_available {
        short.push(shortage("disk", disk_needed, disk_available));
    }

    let refusal = (!short.is_empty()).then(|| short.join("; "));
    let (shards, time) = (plan.shards, usual_time(&plan.outline, nodes));
    let disk_worst = self::disk_needed(&plan.for_worst_data(), nodes.len(), memory_available);
    Estimate {
        shards,
        memory_needed,
        memory_available,
        disk_needed,
        disk_available,
        disk_worst,
        fewest_nodes: None,
        time,
        refusal,
    }
}

/// The fewest nodes like the smallest one that is up which would admit a job, up to [`NODES_MAX`].
pub fn fewest_nodes(cx: &Context, cluster: &Nodes, submission: &Submission) -> Option<u32> {
    let smallest = cluster.profiles().into_iter().min_by_key(|node| (node.memory, node.disk))?;
    let counts: Vec<usize> = (cx.config.replicas()..=if cx.config.is_alone() { 1 } else { NODES_MAX }).collect();
    let too_few = counts.partition_point(|&count| {
        let nodes = vec![smallest; count];
        estimate(&Plan::new(submission, &cx.config, &nodes), &nodes).refusal.is_some()
    });
    counts.get(too_few).map(|&count| count as u32)
}

/// Plans a job for the nodes that are up, and says what it would need of them.
pub fn plan(cx: &Context, cluster: &Nodes, submission: &Submission) -> Result<(Plan, Estimate), Refusal> {
    let (outline, needs) = (submission.outline, submission.outline.needs);
    if outline.tiles == 0 || outline.lag == 0 {
        return Err(Refusal::Invalid("the job's outline makes no sense".into()));
    }
    if encoded_len(submission) > Submission::BYTES_MAX {
        return Err(Refusal::Invalid(format!("a submission may have at most {} bytes", Submission::BYTES_MAX)));
    }
    // While too few are up to run anything, a job is measured against the cluster that may come back.
    let mut nodes = cluster.profiles();
    if cluster.machines() < cx.config.replicas() {
        nodes = cluster.view().members.iter().map(|member| &member.profile).collect();
    }
    let Needs { workspace_bytes, state_bytes, border_bytes, output_bytes, sums_bytes, .. } = needs;
    let tile = sum([workspace_bytes, state_bytes, border_bytes, output_bytes, sums_bytes].into_iter());
    if tile > TILE_BYTES_MAX {
        let most = nodes.iter().map(|node| job_memory(node.memory)).max().unwrap_or(0);
        return Err(Refusal::TooLarge(shortage("memory for one tile", tile, most)));
    }
    let plan = Plan::new(submission, &cx.config, &nodes);
    Ok((plan, estimate(&plan, &nodes)))
}
