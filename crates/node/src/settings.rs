use serde::{Deserialize, Serialize};

/// A node's local tuning. No value here affects a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How many threads serve requests, and how many verify. Zero means one for each core.
    pub cores: u16,
    /// The reports in one aggregation job, in kilobytes as uploaded.
    pub job_kb: u32,
    /// The reports in all jobs under way, in megabytes.
    pub jobs_memory_mb: u32,
    /// Request bodies being read, and again uploads waiting for a lane, in megabytes.
    pub requests_memory_mb: u32,
    /// Uploads are refused while the data directory's disk has fewer megabytes free.
    pub disk_reserve_mb: u32,
    pub max_connections: u32,
    /// A member that is silent for this long is replaced, if another can take its place.
    pub replace_after_secs: u32,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            cores: 0,
            job_kb: 2048,
            jobs_memory_mb: 96,
            requests_memory_mb: 64,
            disk_reserve_mb: 1024,
            max_connections: 16_000,
            replace_after_secs: 600,
        }
    }
}

impl Settings {
    pub fn cores(&self) -> usize {
        match self.cores {
            0 => std::thread::available_parallelism().map_or(1, usize::from),
            cores => cores.into(),
        }
    }

    pub(crate) fn job_bytes(&self) -> u64 {
        u64::from(self.job_kb) << 10
    }
}
