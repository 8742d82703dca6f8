#include "module/commands.hpp"

#include <fmt/format.h>

#include <iostream>

#include "module/module.hpp"
#include "module/module_file.hpp"
#include "module/numbered_enums.hpp"
#include "module/schema/call_names.hpp"
#include "module/stored_file.hpp"

namespace tandem {
namespace {

int run(const std::function<void()>& command) {
    try {
        forget_environment();
        command();
        return std::cout.flush() ? 0 : 1;
    } catch (const std::exception& error) {
        std::cerr << error.what() << '\n';
        return 1;
    }
}

}  // namespace

int run_check_module(const std::filesystem::path& file, bool founds_cluster) {
    const auto refuse_for = [&](const schema::Problem& problem) {
        if (problem) throw std::runtime_error(fmt::format("{} is refused:\n{}", file.string(), *problem));
    };
    return run([&] {
        const std::string content = read_module_file(file);
        refuse_for(check_module(content));
        Library library = open_library(copy_to_memory(content));
        const auto module = Module::load(file, [&](const auto&) { return library; });
        // It is not refused, since it may be a released program, or the module of a backup that is to be restored.
        if (const auto unnamed =
                founds_cluster ? schema::check_new_requests_are_named(nullptr, module->schema()) : std::nullopt)
            fmt::print(stderr, "Mend this before you rely on a restore: {}\n", *unnamed);
        refuse_for(check_statics(content, base_of(library.get())));
    });
}

int run_describe_module(const std::filesystem::path& file) {
    return run([&] {
        const std::string content = read_module_file(file);
        std::cout << describe_with_far_numbers({content, Module::load(copy_to_memory(content))->schema()});
    });
}

}  // namespace tandem
