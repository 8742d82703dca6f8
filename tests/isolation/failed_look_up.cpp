// A library to preload. It looks for a function that is not there, as libfaketime does.
#include <dlfcn.h>

namespace {

[[gnu::constructor]] void look() {
    static_cast<void>(::dlsym(RTLD_DEFAULT, "no_such_function"));
    static_cast<void>(::dlsym(RTLD_DEFAULT, "time"));
}

}  // namespace
