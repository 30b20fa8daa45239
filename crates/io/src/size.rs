//! Numbers of bytes, as people write them.

use std::fmt;
use std::str::FromStr;

const UNITS: [&str; 7] = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];

/// A number of bytes. `GiB` and a bare `G` are powers of 1024, and `GB` is a power of 1000.
///
/// ```
/// # use seamline_io::Size;
/// assert_eq!("1.5GiB".parse(), Ok(Size(3 << 29)));
/// assert_eq!("2 kB".parse(), Ok(Size(2000)));
/// assert_eq!(Size(3 << 29).to_string(), "1.5 GiB");
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Size(pub u64);

impl Size {
    /// The rounded size with the exact one after it.
    pub fn exactly(self) -> String {
        format!("{self} ({} bytes)", self.0)
    }
}

impl FromStr for Size {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Size, &'static str> {
        const FIX: &str = "write a size such as 512MiB or 4GiB";
        let (number, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len()));
        let unit = unit.trim().to_ascii_uppercase();
        let factor = match unit.split_at_checked(1) {
            _ if unit.is_empty() || unit == "B" => 1,
            Some((prefix, rest)) => {
                let power = "KMGTPE".find(prefix).ok_or(FIX)? as u32 + 1;
                match rest {
                    "" | "I" | "IB" => 1024u64.pow(power),
                    "B" => 1000u64.pow(power),
                    _ => return Err(FIX),
                }
            }
            None => return Err(FIX),
        };
        Ok(Size((number.parse::<f64>().map_err(|_| FIX)? * factor as f64) as u64))
    }
}

impl fmt::Display for Size {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.0.max(1).ilog2() / 10 {
            0 => write!(out, "{} B", self.0),
            power => write!(out, "{:.1} {}", self.0 as f64 / (1u64 << (10 * power)) as f64, UNITS[power as usize]),
        }
    }
}
