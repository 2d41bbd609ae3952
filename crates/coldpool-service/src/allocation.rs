//! Divides memory among clients. No I/O.

/// Number of priority levels in a [`Claim`].
pub const LEVEL_COUNT: usize = 4;

/// A client's allowance at each priority level, in ascending order: the minimum that it can accept, what
/// it uses, what it is about to use, and what it could ever use.
pub type Claim = [usize; LEVEL_COUNT];

/// Returns each client's share of `capacity`.
///
/// Every client gets its minimum, even beyond `capacity`. Each further level is satisfied for all clients
/// before the next one for any, and the level that does not fit is divided in equal parts.
pub fn divide_capacity(capacity: usize, claims: &[Claim]) -> Vec<usize> {
    let mut shares: Vec<usize> = claims.iter().map(|claim| claim[0]).collect();
    let mut remaining = capacity.saturating_sub(shares.iter().sum());
    for level in 1..LEVEL_COUNT {
        let mut gaps: Vec<_> =
            claims.iter().zip(&shares).map(|(claim, share)| claim[level] - share).zip(0..).collect();
        gaps.sort_unstable();
        for (position, (gap, index)) in gaps.into_iter().enumerate() {
            let increment = gap.min(remaining / (claims.len() - position));
            shares[index] += increment;
            remaining -= increment;
        }
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ample_capacity_satisfies_every_demand() {
        assert_eq!(divide_capacity(1000, &[[10, 20, 20, 100], [10, 10, 10, 300]]), [100, 300]);
    }

    #[test]
    fn headroom_is_divided_equally_after_use() {
        assert_eq!(divide_capacity(300, &[[10, 150, 150, 900], [10, 50, 50, 900]]), [200, 100]);
    }

    #[test]
    fn growing_client_gets_headroom_before_idle_ones() {
        assert_eq!(divide_capacity(140, &[[10, 50, 90, 900], [10, 50, 50, 900]]), [90, 50]);
    }

    #[test]
    fn shortage_cuts_the_largest_user_first() {
        assert_eq!(divide_capacity(200, &[[10, 500, 500, 500], [10, 40, 40, 500]]), [160, 40]);
    }

    #[test]
    fn minimums_stand_without_capacity() {
        assert_eq!(divide_capacity(5, &[[10, 20, 20, 20], [30, 30, 30, 30]]), [10, 30]);
    }
}
