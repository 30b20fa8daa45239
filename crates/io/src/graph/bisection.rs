//! One call of METIS, in a process that may be somebody else's.
//!
//! METIS's public functions catch `SIGTERM` and `SIGABRT` for the whole process, jump out of the handler on whichever
//! thread gets one, and put the old handlers back for one use only. So this takes the steps of
//! `METIS_PartGraphRecursive` itself, without that. If METIS runs out of memory the process aborts, as it does in Rust.

#![allow(unsafe_code)]

use std::ffi::{c_uint, c_void};
use std::ptr::null;

use metis::option::{Opt, Seed, UFactor};
use metis::{Idx, Real};

use crate::PerProcess;

/// `METIS_OP_PMETIS`.
const RECURSIVE: c_uint = 0;

/// METIS keeps its random state in a global, so calls take turns.
static TURN: PerProcess<()> = PerProcess::new(|| ());

unsafe extern "C" {
    fn libmetis__SetupCtrl(
        operation: c_uint,
        options: *const Idx,
        constraints: Idx,
        parts: Idx,
        shares: *const Real,
        imbalances: *const Real,
    ) -> *mut c_void;
    fn libmetis__SetupGraph(
        control: *mut c_void,
        vertices: Idx,
        constraints: Idx,
        starts: *const Idx,
        others: *const Idx,
        vertex_weights: *const Idx,
        vertex_sizes: *const Idx,
        weights: *const Idx,
    ) -> *mut c_void;
    fn libmetis__AllocateWorkSpace(control: *mut c_void, graph: *mut c_void);
    fn libmetis__MlevelRecursiveBisection(
        control: *mut c_void,
        graph: *mut c_void,
        parts: Idx,
        sides: *mut Idx,
        shares: *mut Real,
        first_part: Idx,
    ) -> Idx;
    fn libmetis__FreeCtrl(control: *mut *mut c_void);
}

/// The side, 0 or 1, of each vertex of a graph in compressed rows. About `share` of them are on side 0, give or take
/// `imbalance` thousandths.
pub fn bisect(starts: &[Idx], others: &[Idx], weights: &[Idx], share: Real, imbalance: Idx) -> Vec<Idx> {
    assert!(metis::Graph::new(1, 2, starts, others).is_ok() && weights.len() == others.len(), "the rows are malformed");
    let (mut sides, mut shares, mut options) = (vec![0; starts.len() - 1], [share, 1.0 - share], [-1; metis::NOPTIONS]);
    (options[Seed::INDEX], options[UFactor::INDEX]) = (1, imbalance);
    let [starts, others, weights] = [starts, others, weights].map(<[Idx]>::as_ptr);
    let turn = TURN.lock().unwrap();
    // SAFETY: the rows have been checked, and METIS only reads them. The other arrays have the lengths that it expects,
    // and all outlive the calls. The bisection frees the graph.
    let is_accepted = unsafe {
        let mut control = libmetis__SetupCtrl(RECURSIVE, options.as_ptr(), 1, 2, shares.as_ptr(), null());
        let is_accepted = !control.is_null();
        if is_accepted {
            let graph = libmetis__SetupGraph(control, sides.len() as Idx, 1, starts, others, null(), null(), weights);
            libmetis__AllocateWorkSpace(control, graph);
            libmetis__MlevelRecursiveBisection(control, graph, 2, sides.as_mut_ptr(), shares.as_mut_ptr(), 0);
            libmetis__FreeCtrl(&mut control);
        }
        is_accepted
    };
    drop(turn);
    assert!(is_accepted, "METIS has refused its options");
    sides
}
