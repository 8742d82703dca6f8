// The program that `tandem bench` starts. It is apart so that hosts and nodes do not carry the benchmark's code.
#include "bench/bench.hpp"

int main(int argc, char** argv) {
    return tandem::bench::run(argc, argv);
}
