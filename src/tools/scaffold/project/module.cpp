#include "counter.hpp"

TANDEM_MODULE(types) {
    types.process<Counter, Add, Idle>("counter");
}
