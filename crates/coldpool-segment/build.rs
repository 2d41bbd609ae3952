//! Expands the trained models into the tables of the dense codec, so that all processes share them as read-only data.

use std::path::PathBuf;
use std::{env, fs};

use zerocopy::{FromBytes, FromZeros, IntoBytes};

#[allow(dead_code, clippy::cast_possible_truncation)]
#[path = "src/dense/tables.rs"]
mod tables;

use tables::{DecodingModels, EncodingFamilies, TrainedModels};

const MODELS_PATH: &str = "src/dense/models.bin";

fn main() {
    println!("cargo::rerun-if-changed={MODELS_PATH}");
    let bytes = fs::read(MODELS_PATH).expect("the models are readable");
    let models = TrainedModels::ref_from_bytes(&bytes).expect("the models have the size of TrainedModels");
    let mut decoding_models = DecodingModels::new_box_zeroed().expect("the tables fit in memory");
    let mut encoding_families = EncodingFamilies::new_box_zeroed().expect("the tables fit in memory");
    decoding_models.set_models(models);
    encoding_families.iter_mut().zip(models).for_each(|(family, models)| family.set_models(models));
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    for (name, bytes) in
        [("decoding", decoding_models.as_bytes()), ("encoding", encoding_families.as_bytes())]
    {
        fs::write(output_directory.join(name), bytes).expect("OUT_DIR is writable");
    }
}
