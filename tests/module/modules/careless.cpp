// One of each thing that the check must refuse. This module is never loaded.
#include <unistd.h>
#include <x86intrin.h>

#include <cfenv>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <iostream>
#include <random>
#include <tandem/tandem.hpp>
#include <thread>

#include "probe.hpp"

int global_total = 0;
thread_local int per_thread_total = 0;
static std::map<int, int> cache;
const std::string innocent_constant = "a constant that must not be named in the refusal";

[[gnu::noinline]] std::uint64_t cycles() {
    return __rdtsc();
}

[[gnu::noinline, gnu::target("rdrnd")]] unsigned hardware_random() {
    unsigned value = 0;
    _rdrand32_step(&value);
    return value;
}

struct Careless {
    std::uint64_t sum = 0;

    void on(tandem::Context& /*ctx*/, const Probe& probe) {
        static int calls = 0;
        sum += ++calls + ++global_total + ++per_thread_total + ++cache[calls] + innocent_constant.size();
        sum += std::chrono::system_clock::now().time_since_epoch().count() + std::random_device()();
        sum += cycles() + hardware_random() + getpid() + getuid();
        sum += static_cast<std::uint64_t>(std::sin(static_cast<long double>(probe.rounds)));
        std::fesetround(FE_UPWARD);
        std::set_new_handler(nullptr);
        sum += isatty(1) + truncate(strfry(std::string(innocent_constant).data()), 0);
        std::printf("%u\n", probe.rounds);
        std::cout << sum;
        std::ifstream(innocent_constant) >> sum;
        std::thread([] {}).join();
    }
};
TANDEM_FIELDS(Careless, sum)

TANDEM_MODULE(types) {
    types.process<Careless, Probe>("careless");
}
