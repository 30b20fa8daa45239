//! What a grid around another leaves to that one.

/// Writes those methods of a [`Grid`](seamline_model::Grid) which only ask its field `grid`.
macro_rules! delegate {
    ($($method:ident),+) => { $(delegate!(@signature $method);)+ };
    (@signature name) => { delegate!(@method name() -> &str); };
    (@signature shape) => { delegate!(@method shape() -> seamline_model::Shape); };
    (@signature penalty) => { delegate!(@method penalty() -> Option<&[u32]>); };
    (@signature strength_max) => { delegate!(@method strength_max() -> u32); };
    (@signature score_shift) => { delegate!(@method score_shift() -> u32); };
    (@signature remainders) => { delegate!(@method remainders() -> seamline_model::Remainders); };
    (@signature can_change) => { delegate!(@method can_change() -> bool); };
    (@signature has_change_costs) => { delegate!(@method has_change_costs() -> bool); };
    (@signature plane_bytes) => { delegate!(@method plane_bytes() -> u64); };
    (@signature has_pins) => { delegate!(@method has_pins() -> bool); };
    (@signature may_have_holes) => { delegate!(@method may_have_holes(rect) -> bool); };
    (@signature is_void) => { delegate!(@read is_void -> bool); };
    (@signature offset) => { delegate!(@read offset -> i128); };
    (@signature costs) => { delegate!(@read costs -> Vec<f64>); };
    (@signature trust) => { delegate!(@read trust -> Vec<u8>); };
    (@signature pins) => { delegate!(@read pins -> Vec<Option<seamline_model::Label>>); };
    (@read $method:ident -> $value:ty) => {
        delegate!(@method $method(rect) -> Result<$value, seamline_model::InputError>);
    };
    (@method $method:ident($($rect:ident)?) -> $result:ty) => {
        fn $method(&self $(, $rect: seamline_model::Rect)?) -> $result {
            self.grid.$method($($rect)?)
        }
    };
}

pub(super) use delegate;
