// Never loaded. It has a few of each thing that the module check reads: imports, globals, debug information and code.
#include <cstdlib>

struct Limits {
    enum class Side { below = -1, above = 1000 };
    int low;
    int high;
    Side side;
};

int calls = 0;
thread_local int calls_here = 0;
const Limits limits{std::rand(), 9, Limits::Side::above};

extern "C" int tandem_module() {
    return ++calls + ++calls_here + limits.low + static_cast<int>(__builtin_ia32_rdtsc());
}
