//! Sizes, rates, times and addresses as people write and read them.
//!
//! Each parser's error says what is allowed; its caller adds the name of the flag or key.

use std::net::SocketAddr;
use std::time::Duration;

use bytesize::ByteSize;

/// Parses a number of bytes, such as `128MiB`, of at least `least`.
pub fn parse_size(text: &str, least: u64) -> Result<u64, String> {
    match text.parse::<ByteSize>() {
        Ok(ByteSize(bytes)) if bytes >= least => Ok(bytes),
        _ => Err(format!("expected a size of at least {}, such as 512MiB or 2GB", ByteSize(least))),
    }
}

/// Parses a rate, `100Mbit` or `20MB`, into bytes a second.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    // `Mb` means bits to some and bytes to others, and a bare number could be either.
    let amount = match text.strip_suffix("bit") {
        Some(bits) => Some((bits, 8)),
        None => text.ends_with('B').then_some((text, 1)),
    };
    amount
        .and_then(|(amount, per_byte)| Some(amount.parse::<ByteSize>().ok()?.0 / per_byte))
        .filter(|rate| *rate > 0)
        .ok_or_else(|| "expected a rate above zero, such as 100Mbit, 1Gbit or 20MB".to_owned())
}

/// Parses a time above zero, such as `250ms` or `5m`. A year is the most, so that adding it to a
/// clock cannot overflow.
pub fn parse_time(text: &str) -> Result<Duration, String> {
    humantime::parse_duration(text)
        .ok()
        .filter(|time| !time.is_zero() && time.as_secs() <= 365 * 86_400)
        .ok_or_else(|| "expected a time above zero, such as 250ms, 2s or 5m".to_owned())
}

/// Parses an IP address with a port.
pub fn parse_socket_address(text: &str) -> Result<SocketAddr, String> {
    text.parse().map_err(|_| "expected an IP address and a port, such as 127.0.0.1:8545".to_owned())
}

/// Writes a number of bytes, such as `1.5 GB`.
pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

/// Writes a time in its two largest units, such as `1h 05m`.
pub fn time(time: Duration) -> String {
    match time.as_secs() {
        s @ ..60 => format!("{s}s"),
        s @ ..3_600 => format!("{}m {:02}s", s / 60, s % 60),
        s @ ..86_400 => format!("{}h {:02}m", s / 3_600, s / 60 % 60),
        s => format!("{}d {:02}h", s / 86_400, s / 3_600 % 24),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_must_say_whether_it_is_bits_or_bytes() {
        assert_eq!(parse_rate("100Mbit"), Ok(12_500_000));
        assert_eq!(parse_rate("20MB"), Ok(20_000_000));
        for unclear in ["100", "100Mb", "0Mbit", "bit", "-1MB", ""] {
            assert!(parse_rate(unclear).is_err(), "{unclear}");
        }
    }

    #[test]
    fn a_size_may_be_a_bare_number_of_bytes() {
        assert_eq!(parse_size("4194304", 1), parse_size("4MiB", 1));
        assert!(parse_size("4", 1 << 20).unwrap_err().contains("at least 1.0 MiB"));
    }

    #[test]
    fn a_time_is_written_in_its_two_largest_units() {
        let written = [59, 61, 3_900, 90_000].map(|seconds| time(Duration::from_secs(seconds)));
        assert_eq!(written, ["59s", "1m 01s", "1h 05m", "1d 01h"]);
    }
}
