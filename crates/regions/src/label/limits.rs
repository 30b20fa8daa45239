//! What a tile may keep and send, and so what the job needs. All of it follows from the model and the config.

use std::collections::BTreeMap;

use seamline_model::graph::{Header, OUTPUT_BYTES_PER_VARIABLE};
use seamline_model::{Needs, TileId};

use super::palette;
use crate::cycles::{self, CYCLES_PER_VARIABLE};
use crate::projection::entries;
use crate::ties::{TABULATED_MAX, Ties};
use crate::vectors::LANE_BYTES;
use crate::whole::Whole;

/// What all tiles of a graph that is not small may keep between rounds. If ordinary data needs more, they keep nothing.
const STATE_BYTES_MAX: u64 = 512 << 20;
/// What a tile with few labels in play may keep for each link, and in any case. One that needs more forgets it all.
const STATE_BYTES_PER_LINK: u64 = 160;
const STATE_BYTES_MIN: u64 = 1 << 20;
/// What all borders together may hold. If that could be too little, or few labels are in play anyway, a tile's
/// offers share so many lanes for each link of a cut region. Many such links have their variable in common.
const BORDER_BYTES_MAX: u64 = 4 << 30;
const LANES_PER_CUT_LINK: u64 = 16;
const LANES_MIN: u64 = 1 << 16;

#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub needs: Needs,
    /// The most lanes in all the offers of a tile, if they may have to be cut short.
    pub offered_lanes: Option<u64>,
}

impl Limits {
    pub fn new(header: &Header, tightens: bool, whole: Option<&Whole>, ties: &BTreeMap<TileId, Ties>) -> Limits {
        let (piece, tiles, labels) = (header.largest, u64::from(header.tiles), u64::from(header.labels_max));
        let tied = match whole {
            Some(_) => ties.values().map(tied_lanes).max().unwrap_or(0),
            None if tightens => {
                (piece.links + 5 * CYCLES_PER_VARIABLE as u64 * piece.own) * labels.pow(2).min(TABULATED_MAX)
            }
            None => 0,
        };
        // Any link may be a spoke, which has a second port at its centre.
        let centres = piece.links + piece.regions;
        let mut lanes = piece.link_labels + piece.labels + centres * (labels + 1) + tied;
        let mut state_bytes = 2 * LANE_BYTES * lanes;
        let is_pruned = piece.entries == 0 && tied == 0 && labels > palette::FEW_LABELS.into();
        if is_pruned {
            lanes = lanes.min(palette::lanes_max(piece.links + centres + piece.own + piece.ghosts));
            state_bytes = state_bytes.min(STATE_BYTES_MIN.max(STATE_BYTES_PER_LINK * piece.links));
        }
        let state_bytes = match whole {
            Some(_) => state_bytes + 5 * header.variables + 1024,
            None if state_bytes <= STATE_BYTES_MAX / tiles => state_bytes + 1024,
            None => 0,
        };

        let is_rationed = is_pruned || LANE_BYTES * piece.cut_link_labels > BORDER_BYTES_MAX / tiles;
        let ration = LANES_MIN.max(LANES_PER_CUT_LINK * piece.cut_links);
        let offered_lanes = (is_rationed && ration < piece.cut_link_labels).then_some(ration);
        let scouting = whole.map_or(0, |_| LANE_BYTES * tied + 5 * (header.variables + piece.own) + 16 * tiles);
        let offered = offered_lanes.unwrap_or(piece.cut_link_labels);
        let border_bytes = LANE_BYTES * offered + 32 * piece.cut_links + scouting + 1024;

        let cycles = match whole {
            Some(_) => ties.values().map(tied_entries).max().unwrap_or(0),
            None => u64::from(tightens) * (cycles::TOTAL_ENTRIES_MAX + tied),
        };
        let tables = piece.entries + 3 * piece.table_max + cycles;
        let net = 8 * tables + 20 * lanes + 200 * piece.links + 4 * (state_bytes + border_bytes);
        let needs = Needs {
            workspace_bytes: piece.bytes()
                + net
                + whole.map_or(0, |whole| 2 * whole.piece.extent().bytes())
                + (8 << 20),
            state_bytes,
            border_bytes,
            output_bytes: OUTPUT_BYTES_PER_VARIABLE * piece.own + 16 * piece.cut_links + 9 * piece.cut_rows + 1024,
            tile_micros: 5 * piece.links + piece.entries,
            ..Needs::default()
        };
        Limits { needs, offered_lanes }
    }

    /// Whether tiles keep their messages, which annealing and tightening rest on.
    pub fn keeps_state(&self) -> bool {
        self.needs.state_bytes > 0
    }
}

/// The entries of a tile's cycles, and of the regions that its joints may make it write out.
fn tied_entries(ties: &Ties) -> u64 {
    let regions = ties.joints.iter().map(|joint| joint.regions.len() as u64 * entries(joint.sizes.iter().copied()));
    ties.cycles.iter().map(|cycle| entries(cycle.sizes.iter().copied())).chain(regions).sum()
}

/// The lanes of a tile's joints, at each of their ports and links.
fn tied_lanes(ties: &Ties) -> u64 {
    let lanes = |joint: usize| entries(ties.joints[joint].sizes.iter().copied());
    let ends = ties
        .joints
        .iter()
        .enumerate()
        .map(|(i, joint)| lanes(i) * (2 + joint.regions.len() + joint.copies.len()) as u64);
    ends.sum::<u64>() + ties.cycles.iter().flat_map(|cycle| &cycle.sides).map(|&(joint, _)| lanes(joint)).sum::<u64>()
}
