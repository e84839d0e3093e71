//! Measures each stage of the receive path by itself, and the ceiling that their sum sets.

use std::fs::File;
use std::hint::black_box;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use cep_layout::{Extent, Hash, RangeSet};
use cep_proof::{Anchors, Block, Node, Tree, TreeSource, compute_root, get_leaves};

use crate::usage::read_thread_cpu_time;

const BLOCK_BYTES: usize = 1 << 20;
const BLOCK_COUNT: usize = 2048;
const TLS_RECORD_BYTES: usize = 16 << 10;
const RUN_BYTES: u64 = 5800;
const STRIDE_BYTES: usize = 14_400;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory in which to measure plain writes of 2 GiB.
    #[arg(long, default_value = "/dev/shm")]
    output_directory: PathBuf,
}

/// Prints the CPU seconds per requested GB of each stage, for dense and for strided requests.
pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let (receive_s, decrypt_s) = (measure_receive()?, measure_decrypt()?);
    let write_s = measure_write(&arguments.output_directory)?;
    let starts = (77..BLOCK_BYTES as u64 - RUN_BYTES).step_by(STRIDE_BYTES);
    let strided = starts.map(|start| start..start + RUN_BYTES).collect();
    println!("| CPU s/GB | TCP receive | AES-GCM | Verify | Write, fsync | Ceiling in GB/s |");
    println!("|---|---|---|---|---|---|");
    for (name, offsets) in [
        ("dense", (0..BLOCK_BYTES as u64).into()),
        ("strided", strided),
    ] {
        let (verify_s, wire_ratio) = measure_verify(&offsets)?;
        let stages = [
            receive_s * wire_ratio,
            decrypt_s * wire_ratio,
            verify_s,
            write_s,
        ];
        let cells = stages.map(|seconds| format!("{seconds:.3}")).join(" | ");
        println!(
            "| {name} | {cells} | {:.2} |",
            stages.iter().sum::<f64>().recip()
        );
    }
    Ok(())
}

/// Returns this thread's CPU seconds per GB for `BLOCK_COUNT` calls of `step`.
pub(super) fn measure_cpu(step_bytes: usize, step: impl FnMut(usize) -> Result<()>) -> Result<f64> {
    let start = read_thread_cpu_time();
    (0..BLOCK_COUNT).try_for_each(step)?;
    Ok((read_thread_cpu_time() - start).as_secs_f64() * 1e9 / (step_bytes * BLOCK_COUNT) as f64)
}

fn measure_receive() -> Result<f64> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut sender = TcpStream::connect(listener.local_addr()?)?;
    let (mut receiver, _) = listener.accept()?;
    let mut buffer = vec![1; BLOCK_BYTES];
    let block = buffer.clone();
    std::thread::spawn(move || while sender.write_all(&block).is_ok() {});
    measure_cpu(BLOCK_BYTES, |_| Ok(receiver.read_exact(&mut buffer)?))
}

/// Measures encryption, which costs as much as decryption and needs no valid input.
fn measure_decrypt() -> Result<f64> {
    let key = LessSafeKey::new(
        UnboundKey::new(&AES_128_GCM, &[1; 16])
            .ok()
            .context("invalid key")?,
    );
    let mut buffer = vec![1; BLOCK_BYTES];
    measure_cpu(BLOCK_BYTES, |_| {
        buffer.chunks_mut(TLS_RECORD_BYTES).try_for_each(|record| {
            let nonce = Nonce::assume_unique_for_key([0; 12]);
            let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), record);
            tag.ok().map(drop).context("AES-GCM failed")
        })
    })
}

fn measure_write(directory: &Path) -> Result<f64> {
    let mut file: File = tempfile::tempfile_in(directory)
        .with_context(|| format!("cannot create a file in {directory:?}"))?;
    let buffer = vec![1; BLOCK_BYTES];
    measure_cpu(BLOCK_BYTES, |index| {
        file.write_all(&buffer)?;
        if index + 1 == BLOCK_COUNT {
            file.sync_data()?;
        }
        Ok(())
    })
}

/// A segment of zeros. The cost of hashing does not depend on the content.
struct Zeros;

impl TreeSource for Zeros {
    type Error = anyhow::Error;

    fn get_stored_hash(&mut self, _: Node) -> Result<Option<Hash>> {
        Ok(None)
    }

    fn read_bytes(&mut self, offsets: &RangeSet, output: &mut Vec<u8>) -> Result<()> {
        output.resize(output.len() + offsets.count() as usize, 0);
        Ok(())
    }
}

/// Returns the cost of verifying the requested `offsets`, and the payload bytes per requested byte.
fn measure_verify(offsets: &RangeSet) -> Result<(f64, f64)> {
    let (extent, leaves) = (Extent::from(0..BLOCK_BYTES as u64), get_leaves(offsets));
    let tree = Tree::new(&extent);
    let create_block = || Block::new(tree, &leaves, &Anchors::root(), &leaves);
    let (root, mut payload) = (compute_root(&tree, &mut Zeros)?, Vec::new());
    create_block()?.encode(&mut Zeros, &mut payload)?;
    let verify_s = measure_cpu(offsets.count() as usize, |_| {
        black_box(create_block()?.verify(&root, &payload, |_| None)?);
        Ok(())
    })?;
    Ok((verify_s, payload.len() as f64 / offsets.count() as f64))
}
