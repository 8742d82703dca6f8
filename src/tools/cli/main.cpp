// The one program behind every command but the benchmark, every host and every node.
#include <unistd.h>

#include <cstdlib>
#include <exception>
#include <string_view>

#include "base/os/error.hpp"
#include "base/os/standard_output.hpp"
#include "host/heap.hpp"
#include "host/node/node.hpp"
#include "tools/cli/run_command_line.hpp"
#include "tools/cli/terminal.hpp"
#include "tools/launch/installation.hpp"

int main(int argc, char** argv) {
    try {
        // A machine may run a thousand nodes, so they do not pay for building the command line's parser.
        const std::string_view command = argc > 1 ? argv[1] : "";
        if (command == "node") return tandem::run_node(argc - 1, argv + 1);
        tandem::os::reserve_standard_output();
        if (command == "host" || command == "bench") tandem::restart_with_huge_pages(argv);
        if (command == "bench") {
            const std::string program = tandem::bench_program();
            tandem::os::checked(::execv(program.c_str(), argv + 1), "cannot run {}", program);
        }
        const int status = tandem::cli::run_command_line(argc, argv);
        tandem::os::flush_standard_output();
        return status;
    } catch (const std::exception& error) {
        tandem::cli::complain(error.what());
        return EXIT_FAILURE;
    }
}
