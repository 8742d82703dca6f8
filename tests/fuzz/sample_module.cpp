// Never loaded. It has a few of each thing that the module check reads: imports, globals, debug information and code.
#include <cstdlib>

struct Limits {
    int low;
    int high;
};

int calls = 0;
thread_local int calls_here = 0;
const Limits limits{std::rand(), 9};

extern "C" int tandem_module() {
    return ++calls + ++calls_here + limits.low + static_cast<int>(__builtin_ia32_rdtsc());
}
