mod formats;
mod merges;
mod sampler;
