//! The demo's synthetic ocean snapshot, and the regions that its workers request.

use std::f32::consts::PI;
use std::ops::Range;

/// The variables. Each is one file of little-endian `f32` in (depth, latitude, longitude) order.
pub const VARIABLES: [&str; 2] = ["thetao", "so"];
pub const DEPTH_COUNT: usize = 32;
const LATITUDE_COUNT: usize = 180;
const LONGITUDE_COUNT: usize = 360;
const VALUE_BYTES: usize = size_of::<f32>();
const ROW_BYTES: usize = LONGITUDE_COUNT * VALUE_BYTES;
pub const LEVEL_BYTES: usize = LATITUDE_COUNT * ROW_BYTES;

/// Returns the content of the file `VARIABLES[variable_index]`.
pub fn generate_variable(variable_index: usize) -> Vec<u8> {
    let (abyssal_value, surface_anomaly) = [(2.0, 26.0), (34.7, 1.5)][variable_index];
    let mut content = Vec::with_capacity(DEPTH_COUNT * LEVEL_BYTES);
    for depth in 0..DEPTH_COUNT {
        let attenuation = (-(depth as f32) / 8.0).exp();
        for latitude in 0..LATITUDE_COUNT {
            let insolation = (PI * (latitude as f32 + 0.5) / LATITUDE_COUNT as f32).sin();
            for longitude in 0..LONGITUDE_COUNT {
                let eddy = 0.05 * (longitude as f32 * 0.31 + latitude as f32 * 0.17).sin();
                let value = abyssal_value + surface_anomaly * attenuation * (insolation + eddy);
                content.extend(f32::to_le_bytes(value));
            }
        }
    }
    content
}

/// A box of grid indices in one variable.
pub struct Region {
    pub variable_index: usize,
    depths: Range<usize>,
    latitudes: Range<usize>,
    longitudes: Range<usize>,
}

impl Region {
    /// Returns the request of worker `worker_index`. Of three workers, two request the upper
    /// ocean's temperature and one a basin of its own.
    pub fn select_for_worker(worker_index: usize) -> Self {
        let basin_index = worker_index / 3;
        if worker_index % 3 != 2 {
            return Self {
                variable_index: 0,
                depths: 0..DEPTH_COUNT / 2,
                latitudes: 0..LATITUDE_COUNT,
                longitudes: 0..LONGITUDE_COUNT,
            };
        }
        let (south, west) = (basin_index * 37 % 90, basin_index * 71 % 210);
        Self {
            variable_index: basin_index % VARIABLES.len(),
            depths: 0..DEPTH_COUNT,
            latitudes: south..south + 90,
            longitudes: west..west + 150,
        }
    }

    /// Returns the region as a value of `--range`.
    pub fn format_range(&self) -> String {
        format!(
            "{}:{}:{ROW_BYTES}:{}:{LEVEL_BYTES}:{}",
            self.get_row(self.depths.start, self.latitudes.start).start,
            self.longitudes.len() * VALUE_BYTES,
            self.latitudes.len(),
            self.depths.len()
        )
    }

    /// Returns the size of the region's packed output.
    pub fn count_bytes(&self) -> u64 {
        (self.depths.len() * self.latitudes.len() * self.longitudes.len() * VALUE_BYTES) as u64
    }

    /// Returns the expected output, computed without the selection code that the demo checks.
    pub fn extract(&self, variable: &[u8]) -> Vec<u8> {
        let mut output = Vec::new();
        for depth in self.depths.clone() {
            for latitude in self.latitudes.clone() {
                output.extend(&variable[self.get_row(depth, latitude)]);
            }
        }
        output
    }

    fn get_row(&self, depth: usize, latitude: usize) -> Range<usize> {
        let row = depth * LEVEL_BYTES + latitude * ROW_BYTES;
        row + self.longitudes.start * VALUE_BYTES..row + self.longitudes.end * VALUE_BYTES
    }
}
