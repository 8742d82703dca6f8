#include "control/module_store.hpp"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "base/hash.hpp"
#include "base/os/child.hpp"
#include "base/os/error.hpp"
#include "base/os/file.hpp"
#include "base/wire.hpp"
#include "module/module_file.hpp"
#include "module/stored_file.hpp"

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

struct KeptDescription {
    wire::Fixed64 checksum{};
    std::string description;
};

wire::Fixed64 checksum_of(ByteView description, const std::string& name) {
    return wire::Fixed64{hash64(description, hash64(name))};
}

std::optional<std::string> read_description(const std::filesystem::path& file, const std::string& name) {
    try {
        auto kept = wire::decode<KeptDescription>(os::read_file(file));
        if (!kept || kept->checksum != checksum_of(kept->description, name)) return std::nullopt;
        return std::move(kept->description);
    } catch (const std::system_error&) {
        return std::nullopt;
    }
}

}  // namespace

ModuleStore::ModuleStore(std::filesystem::path folder, std::filesystem::path describer)
    : folder_(std::move(folder)), describer_(std::move(describer)) {
    os::create_folder(folder_);
    os::create_folder(wanted_modules_folder(folder_));
}

StoredModulePtr ModuleStore::find(const std::string& name) const {
    const std::lock_guard lock(mutex_);
    const auto found = modules_.find(name);
    return found == modules_.end() ? nullptr : found->second;
}

bool ModuleStore::has_enough_for(const Modules& modules) const {
    const std::lock_guard lock(mutex_);
    return std::ranges::all_of(modules.known, [&](const std::string& name) {
        const bool runs = name == modules.current || name == modules.deploying;
        return modules_.contains(name) || (!runs && not_awaited_.contains(name));
    });
}

void ModuleStore::stop_waiting_for(const std::string& name) {
    const std::lock_guard lock(mutex_);
    not_awaited_.insert(name);
}

StoredModulePtr ModuleStore::add(ByteView bytes, ModuleOrigin origin) {
    if (bytes.size() > largest_module) {
        throw std::runtime_error(fmt::format("a module may be {} MiB at most: strip it", largest_module >> 20U));
    }
    const std::string name = module_hash(bytes);
    const std::filesystem::path file = stored_module_file(folder_, name);
    const bool was_here = read(name).has_value();
    if (!was_here) {
        os::create_folder(folder_);  // In case all of it was deleted.
        os::replace_file(file, bytes);
    }
    try {
        if (origin == ModuleOrigin::user && !find(name)) run(describer_, "check-module", file);
        if (StoredModulePtr module = describe(name)) return module;
        throw std::runtime_error(fmt::format("{} does not read back as it was written", file.string()));
    } catch (const std::runtime_error&) {
        if (origin == ModuleOrigin::user && !was_here) std::filesystem::remove(file);
        throw;
    }
}

StoredModulePtr ModuleStore::describe(const std::string& name) {
    if (StoredModulePtr known = find(name)) return known;
    const std::filesystem::path file = stored_module_file(folder_, name);
    const std::filesystem::path kept = module_notes_folder(folder_) / (name + ".description");
    std::optional<std::string> description = read_description(kept, name);
    if (!description) {
        if (!read(name)) return nullptr;
        description = run(describer_, "describe-module", file);
        try {
            os::replace_file(kept, wire::encode(KeptDescription{checksum_of(*description, name), *description}));
        } catch (const std::system_error& error) {
            spdlog::warn("{}", error.what());
        }
    }
    const std::lock_guard lock(mutex_);
    return modules_[name] = std::make_shared<const StoredModule>(name, file, std::move(*description));
}

std::optional<std::string> ModuleStore::read(const std::string& name) const {
    return read_stored_module(folder_, name);
}

std::vector<std::string> ModuleStore::take_wanted() {
    std::vector<std::string> names;
    std::error_code ignored;
    std::filesystem::create_directories(wanted_modules_folder(folder_), ignored);  // In case it was deleted.
    for (std::filesystem::directory_iterator note(wanted_modules_folder(folder_), ignored); note != end(note);
         note.increment(ignored)) {
        names.push_back(note->path().filename());
        std::filesystem::remove(note->path(), ignored);
    }
    return names;
}

}  // namespace tandem
