mod formats;
mod sampler;
