#include "module/commands.hpp"

#include <iostream>

#include "module/module.hpp"

namespace tandem {
namespace {

std::shared_ptr<const Module> load_or_explain(const std::filesystem::path& file) {
    try {
        return Module::load(file);
    } catch (const std::exception& error) {
        std::cerr << error.what() << '\n';
        return nullptr;
    }
}

}  // namespace

int run_check_module(const std::filesystem::path& file) {
    return load_or_explain(file) ? 0 : 1;
}

int run_describe_module(const std::filesystem::path& file) {
    const auto module = load_or_explain(file);
    return module && std::cout << module->schema().encoded() << std::flush ? 0 : 1;
}

}  // namespace tandem
