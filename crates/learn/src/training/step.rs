//! The quasi-Newton step: L-BFGS (Nocedal 1980) on top of the model's own guess at its curvature.

use crate::matrix::{add_scaled, dot};

/// A secant that asks for less than this part of the guess's step is taken to be spoilt.
const RATIO_MIN: f64 = 1e-3;

/// How the weights moved between two rounds, and how the gradient did.
pub struct Secant {
    pub moved: Vec<f64>,
    pub changed: Vec<f64>,
}

/// An estimate of the inverse Hessian times the gradient. `secants` come newest first, and `solve` divides a vector by
/// the guess.
///
/// A gradient also changes because the messages are still settling. A secant that this has spoilt shows as a large
/// change that has little to do with the move, and is left out.
pub fn newton(gradient: &[f64], secants: Vec<Secant>, solve: impl Fn(&mut [f64])) -> Vec<f64> {
    let mut step = gradient.to_vec();
    let mut used = Vec::new();
    let mut scale = None;
    for secant in &secants {
        let mut solved = secant.changed.clone();
        solve(&mut solved);
        let curvature = dot(&secant.moved, &secant.changed);
        let ratio = curvature / dot(&secant.changed, &solved);
        if curvature > 0.0 && ratio > RATIO_MIN {
            scale.get_or_insert(ratio.clamp(0.01, 4.0));
            let share = dot(&secant.moved, &step) / curvature;
            add_scaled(&mut step, -share, &secant.changed);
            used.push((secant, curvature, share));
        }
    }
    solve(&mut step);
    step.iter_mut().for_each(|entry| *entry *= scale.unwrap_or(1.0));
    for (secant, curvature, share) in used.into_iter().rev() {
        let factor = share - dot(&secant.changed, &step) / curvature;
        add_scaled(&mut step, factor, &secant.moved);
    }
    step
}
