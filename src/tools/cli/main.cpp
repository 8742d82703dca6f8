// The one program behind every command, every host and every node.
#include <cstdlib>
#include <exception>
#include <string_view>

#include "bench/bench.hpp"
#include "host/heap.hpp"
#include "host/node/node.hpp"
#include "tools/cli/command_line.hpp"
#include "tools/cli/terminal.hpp"

int main(int argc, char** argv) {
    try {
        // A machine may run a thousand nodes, so they do not pay for building the command line's parser.
        const std::string_view command = argc > 1 ? argv[1] : "";
        if (command == "node") return tandem::run_node(argc - 1, argv + 1);
        if (command == "host" || command == "bench") tandem::restart_with_huge_pages(argv);
        if (command == "bench") return tandem::bench::run(argc - 1, argv + 1);
        return tandem::cli::run_command_line(argc, argv);
    } catch (const std::exception& error) {
        tandem::cli::complain(error.what());
        return EXIT_FAILURE;
    }
}
