#include "module/module.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "module/schema/evolution.hpp"

namespace tandem {
namespace {

const abi::Module* exports_of(abi::Entry entry) {
    const abi::Module* exports = entry();
    if (exports->version != abi::version) {
        throw std::runtime_error(
            fmt::format("the module was built for interface {}, but this Tandem has {}. Rebuild it", exports->version,
                        abi::version));
    }
    if (exports->failure != nullptr) throw std::runtime_error(fmt::format("TANDEM_MODULE threw: {}", exports->failure));
    return exports;
}

schema::Problem run_load(abi::Load load, void* object, ByteView state) {
    Buffer reason;
    abi::Status status{};
    {
        BufferOutput error(reason);
        status = load(object, to_abi(state), &error);
    }
    if (status == abi::Status::ok) return std::nullopt;
    return status == abi::Status::threw ? fmt::format("the upgrade threw: {}", reason.view()) : "the state is damaged";
}

}  // namespace

void BufferOutput::make_room(abi::Output* output, std::size_t count) {
    constexpr std::size_t spare = 4096;  // So that a run of small fields asks only once.
    auto& self = static_cast<BufferOutput&>(*output);
    self.commit();
    self.at = self.buffer_.reserve(count + spare);
    self.end = self.at + count + spare;
}

Module::Module(Library library, abi::Entry entry)
    : library_(std::move(library)), exports_(exports_of(entry)), schema_(from_abi(exports_->description)) {}

std::shared_ptr<const Module> Module::load(const std::filesystem::path& file, const LibraryOpener& open) {
    const Library library = open(file);
    return std::shared_ptr<const Module>(new Module(library, entry_of(library.get())));
}

std::shared_ptr<const Module> Module::linked(abi::Entry entry) {
    return std::shared_ptr<const Module>(new Module(nullptr, entry));
}

schema::Problem Module::load_earlier_state(const schema::Process& process, void* object, const schema::Schema& from,
                                           const schema::Process& saved_as, ByteView state) const {
    if (const auto hook = schema::find_upgrade_hook(from, saved_as.state, schema_, process)) {
        return run_load(code(process).upgrades[*hook], object, state);
    }
    if (auto problem = schema::check_rollback(from, saved_as, schema_, process)) return problem;
    Buffer converted;
    if (auto problem = schema::transcode(from, saved_as.state, state, schema_, process.state, converted))
        return problem;
    return run_load(code(process).load, object, converted.view());
}

}  // namespace tandem
