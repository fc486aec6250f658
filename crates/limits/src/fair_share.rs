/// Shares a pool without knowing how many users it has: each may hold `factor` times what is still
/// free. Network switches share their buffers in this way, and call it a dynamic threshold.
///
/// With a factor of 3, one user alone gets three quarters, and the next three quarters of the rest.
/// So the largest users are refused first, and something is always left for a small one.
#[derive(Clone, Copy, Debug)]
pub struct FairShare {
    factor: u64,
}

impl FairShare {
    /// A higher `factor` uses more of the pool, and leaves less for latecomers.
    pub const fn new(factor: u64) -> Self {
        Self { factor }
    }

    /// The most that one user may hold while `free` is left for all.
    pub const fn limit(self, free: u64) -> u64 {
        free.saturating_mul(self.factor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_user_leaves_some_for_the_next() {
        let (share, mut free) = (FairShare::new(3), 64);
        let held = [0; 3].map(|mut held| {
            while held < share.limit(free) {
                (held, free) = (held + 1, free - 1);
            }
            held
        });
        assert_eq!((held, free), ([48, 12, 3], 1));
    }
}
