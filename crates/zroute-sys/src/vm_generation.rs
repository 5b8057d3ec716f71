//! The counter by which a hypervisor tells a guest that it was restored from a snapshot.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use memmap2::{MmapOptions, MmapRaw};

use crate::WORD_BYTES;

// The layout is that of `struct vmclock_abi` in `linux/vmclock-abi.h`, in little-endian words.
const MAGIC: u32 = u32::from_le_bytes(*b"VCLK");
const DISRUPTION_MARKER_INDEX: usize = 2;
const FLAGS_INDEX: usize = 3;
const GENERATION_COUNTER_INDEX: usize = 13;
const GENERATION_COUNTER_FLAG: u64 = 1 << 8;

/// A mapping of a VMClock device. The hypervisor updates it before a restored guest runs.
#[derive(Debug)]
pub struct VmGeneration(MmapRaw);

impl VmGeneration {
    /// Maps the device at `path`. Fails with [`io::ErrorKind::InvalidData`] if it is of another kind.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let file = File::open(path)?;
        let (metadata, page_size) = (file.metadata()?, rustix::param::page_size());
        // A read beyond the last page of a regular file would raise `SIGBUS`.
        let is_empty = metadata.is_file() && metadata.len() == 0;
        let device = (!is_empty).then(|| MmapOptions::new().len(page_size).map_raw_read_only(&file)).transpose()?;
        let device = device.map(Self).filter(|device| device.read_word(0) as u32 == MAGIC);
        device.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "not a VMClock device"))
    }

    /// Returns a value that changes at each restore. Without a generation counter, it also changes at a live migration.
    #[inline]
    pub fn read_generation(&self) -> u64 {
        let has_counter = self.read_word(FLAGS_INDEX) & GENERATION_COUNTER_FLAG != 0;
        self.read_word(if has_counter { GENERATION_COUNTER_INDEX } else { DISRUPTION_MARKER_INDEX })
    }

    #[inline]
    fn read_word(&self, index: usize) -> u64 {
        assert!((index + 1) * WORD_BYTES <= self.0.len(), "word {index} is outside the mapping");
        // SAFETY: the word is aligned and within the mapping, which lives as long as `self`. A relaxed load of a word is
        // allowed on read-only memory.
        u64::from_le(unsafe { &*self.0.as_ptr().cast::<AtomicU64>().add(index) }.load(Ordering::Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn generation_is_the_counter_if_present_and_otherwise_the_disruption_marker() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let write_word = |offset, value: u64| file.as_file().write_all_at(&value.to_le_bytes(), offset).unwrap();
        for (offset, value) in [(0, 0x1000_4b4c_4356), (16, 3), (104, 7)] {
            write_word(offset, value);
        }
        let device = VmGeneration::open(file.path()).unwrap();
        assert_eq!(device.read_generation(), 3);
        write_word(24, 0x100);
        assert_eq!(device.read_generation(), 7);
    }

    #[test]
    fn other_files_are_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for length in [0, 4096] {
            file.as_file().set_len(length).unwrap();
            assert_eq!(VmGeneration::open(file.path()).unwrap_err().kind(), io::ErrorKind::InvalidData);
        }
    }
}
