#include "control/module_store.hpp"

#include <poll.h>
#include <sys/mman.h>

#include "base/os/child.hpp"
#include "base/os/error.hpp"
#include "base/os/file.hpp"
#include "module/module_file.hpp"

namespace tandem {
namespace {

constexpr int describe_limit_ms = 20'000;

class Capture {
public:
    [[nodiscard]] int fd() const { return file_.get(); }
    [[nodiscard]] std::string text() const { return os::read_file(fmt::format("/proc/self/fd/{}", fd())); }

private:
    os::Fd file_{os::checked(::memfd_create("capture", MFD_CLOEXEC), "cannot create a file in memory")};
};

// In a child, because loading a module runs its constructors.
std::string run(const std::filesystem::path& describer, const std::string& command, const std::filesystem::path& file) {
    const Capture output;
    const Capture errors;
    os::Child child({.program = describer,
                     .arguments = {command, file},
                     .descriptors = {{output.fd(), STDOUT_FILENO}, {errors.fd(), STDERR_FILENO}}});
    pollfd ended{.fd = child.fd(), .events = POLLIN};
    if (TEMP_FAILURE_RETRY(::poll(&ended, 1, describe_limit_ms)) != 1) {
        throw std::runtime_error("the module does not finish loading: does a global's constructor loop?");
    }
    const int status = child.wait();
    if (status == 0) return output.text();
    std::string reason = errors.text();
    while (reason.ends_with('\n')) reason.pop_back();
    throw std::runtime_error(reason.empty() ? "loading the module ended with " + os::describe_exit(status) : reason);
}

}  // namespace

ModuleStore::ModuleStore(std::filesystem::path folder, std::filesystem::path describer)
    : folder_(std::move(folder)), describer_(std::move(describer)) {
    os::create_folder(folder_);
}

StoredModulePtr ModuleStore::find(const std::string& name) const {
    const std::lock_guard lock(mutex_);
    const auto found = modules_.find(name);
    return found == modules_.end() ? nullptr : found->second;
}

StoredModulePtr ModuleStore::add(ByteView bytes, Origin origin) {
    if (bytes.size() > largest_module) {
        throw std::runtime_error(fmt::format("a module may be {} MiB at most: strip it", largest_module >> 20U));
    }
    const std::string name = module_hash(bytes);
    if (StoredModulePtr known = origin == Origin::cluster ? load(name) : find(name)) return known;
    os::replace_file(file_of(name), bytes);
    try {
        if (origin == Origin::user) run(describer_, "check-module", file_of(name));
        return admit(name);
    } catch (const std::runtime_error&) {
        std::filesystem::remove(file_of(name));
        throw;
    }
}

StoredModulePtr ModuleStore::load(const std::string& name) {
    if (StoredModulePtr known = find(name)) return known;
    try {
        return module_hash(os::read_file(file_of(name))) == name ? admit(name) : nullptr;
    } catch (const std::runtime_error&) {
        return nullptr;
    }
}

StoredModulePtr ModuleStore::admit(const std::string& name) {
    auto module =
        std::make_shared<const StoredModule>(name, file_of(name), run(describer_, "describe-module", file_of(name)));
    const std::lock_guard lock(mutex_);
    return modules_[name] = std::move(module);
}

}  // namespace tandem
