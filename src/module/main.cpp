// The check that tandem_add_module runs. It is a program of its own so that a module need not wait for `tandem` to
// build.
#include <iostream>

#include "module/commands.hpp"

int main(int argument_count, char** arguments) {
    if (argument_count == 2) return tandem::run_check_module(arguments[1]);
    std::cerr << "usage: tandem-check-module FILE\n";
    return 2;
}
