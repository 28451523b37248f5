//! Whether a matrix fits in this process. A failed allocation, or the kernel's response to one, would end the process.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// An allocation must leave as much again, but at most this, for connections, queries and deltas.
const MAX_MARGIN_BYTES: u64 = 128 << 20;
/// The kernel's buffers map this multiple of their size, so that they can grow in place.
const MAPPING_RATIO: u64 = 2;
const CGROUP_DIRECTORY: &str = "/sys/fs/cgroup";

#[derive(Debug, thiserror::Error)]
#[error(
    "the matrix needs {} MiB more memory, and {} MiB are available; add memory or shards, or ask the owner for a \
     relayout to a smaller matrix",
    required_bytes.div_ceil(1 << 20),
    available_bytes >> 20
)]
pub struct InsufficientMemory {
    required_bytes: u64,
    available_bytes: u64,
}

/// Fails unless the matrices can grow by `byte_count`. Succeeds where the operating system reports no limit.
pub(crate) fn check_memory(byte_count: u64) -> Result<(), InsufficientMemory> {
    if byte_count == 0 {
        return Ok(());
    }
    let required_bytes = byte_count + byte_count.min(MAX_MARGIN_BYTES);
    let cgroups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = [
        read_host_memory(),
        read_cgroup_memory(Path::new(CGROUP_DIRECTORY), &cgroups),
        read_mappable_memory(Resource::Data, "VmData:"),
        read_mappable_memory(Resource::As, "VmSize:"),
    ];
    match limits.into_iter().flatten().min() {
        Some(available_bytes) if available_bytes < required_bytes => {
            Err(InsufficientMemory { required_bytes, available_bytes })
        }
        _ => Ok(()),
    }
}

fn read_host_memory() -> Option<u64> {
    Some((read_field("/proc/meminfo", "MemAvailable:")? + read_field("/proc/meminfo", "SwapFree:")?) << 10)
}

fn read_mappable_memory(resource: Resource, field_name: &str) -> Option<u64> {
    let limit = getrlimit(resource).current?;
    Some(limit.saturating_sub(read_field("/proc/self/status", field_name)? << 10) / MAPPING_RATIO)
}

/// Returns the least memory that the process's control groups, which `cgroups` lists, and their ancestors have left.
/// Cached files do not count as used.
fn read_cgroup_memory(root: &Path, cgroups: &str) -> Option<u64> {
    let read_group = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let (limit_name, usage_name) = match controllers {
            "" => ("memory.max", "anon"),
            "memory" => ("memory.limit_in_bytes", "total_rss"),
            _ => return None,
        };
        let read_remainder = |group: &Path| {
            let directory = root.join(controllers).join(group);
            let limit: u64 = fs::read_to_string(directory.join(limit_name)).ok()?.trim().parse().ok()?;
            Some(limit.saturating_sub(read_field(directory.join("memory.stat"), usage_name)?))
        };
        Path::new(path.trim_start_matches('/')).ancestors().filter_map(read_remainder).min()
    };
    cgroups.lines().filter_map(read_group).min()
}

/// Returns the number that follows `name` on a line of the file.
fn read_field(path: impl AsRef<Path>, name: &str) -> Option<u64> {
    fs::read_to_string(path).ok()?.lines().find_map(|line| {
        let mut words = line.split_whitespace();
        words.next().filter(|&word| word == name).and_then(|_| words.next()?.parse().ok())
    })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn no_host_has_an_exabyte() {
        assert!(check_memory(1 << 20).is_ok() && check_memory(1 << 60).is_err());
    }

    #[test]
    fn the_tightest_control_group_decides() {
        let root = tempfile::tempdir().unwrap();
        for (group, limit_name, limit, statistics) in [
            ("slice", "memory.max", "1000\n", "anon_thp 5\nanon 700\nfile 300\n"),
            ("slice/unit", "memory.max", "max\n", "anon 100\n"),
            ("memory", "memory.limit_in_bytes", "500\n", "rss 1\ntotal_rss 100\n"),
        ] {
            let directory = root.path().join(group);
            fs::create_dir_all(&directory).unwrap();
            fs::write(directory.join(limit_name), limit).unwrap();
            fs::write(directory.join("memory.stat"), statistics).unwrap();
        }
        let results = ["0::/slice/unit\n", "3:cpu:/slice\n2:memory:/container\n", "0::/\n"]
            .map(|cgroups| read_cgroup_memory(root.path(), cgroups));
        assert_eq!(results, [Some(300), Some(400), None]);
    }
}
