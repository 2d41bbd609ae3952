# The dense codec

One page is coded against up to three similar pages. zstd with those pages as its prefix (`f0bf588`) stored 10% more than the codec with pre-trained tables (`c7e3c6d`), which replaced it.
