#include "module/module.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "module/schema/comparison.hpp"

namespace tandem {
namespace {

// What the module's own version of the struct lacks is zero.
template <class Struct>
Struct extended(const void* source, std::size_t size) {
    Struct whole{};
    std::memcpy(&whole, source, std::min(size, sizeof whole));
    return whole;
}

abi::ProcessType code_at(const abi::ProcessType* list, std::size_t place, const abi::Sizes& sizes) {
    return extended<abi::ProcessType>(reinterpret_cast<const char*>(list) + place * sizes.process_type,
                                      sizes.process_type);
}

abi::Module exports_of(abi::Entry entry) {
    constexpr abi::Sizes sizes_of_version_1{.module = 40, .process_type = 64, .context = 56, .calls = 64};
    const abi::Module* const given = entry();
    const bool is_known = given->version == 1 || given->version == abi::version;
    const abi::Sizes sizes = given->version == abi::version ? given->sizes : sizes_of_version_1;
    if (!is_known || sizes.module > abi::sizes.module || sizes.process_type > abi::sizes.process_type ||
        sizes.context > abi::sizes.context || sizes.calls > abi::sizes.calls) {
        throw std::runtime_error("the module was built with a later Tandem than this one. Rebuild it with this one");
    }
    auto exports = extended<abi::Module>(given, sizes.module);
    exports.sizes = sizes;
    if (exports.failure != nullptr) throw std::runtime_error(fmt::format("TANDEM_MODULE threw: {}", exports.failure));
    return exports;
}

// Runs `call(error)`, which may be an upgrade hook.
schema::Problem run_upgrade(const auto& call) {
    Buffer reason;
    abi::Status status{};
    {
        BufferOutput error(reason);
        status = call(&error);
    }
    if (status == abi::Status::ok) return std::nullopt;
    return status == abi::Status::threw ? fmt::format("the upgrade threw: {}", reason.view())
                                        : std::string(unloadable_value);
}

schema::Problem run_load(abi::Load load, void* object, ByteView state) {
    return run_upgrade([&](abi::Output* error) { return load(object, to_abi(state), error); });
}

}  // namespace

void BufferOutput::make_room(abi::Output* output, std::size_t count) {
    constexpr std::size_t spare = 4096;  // So that a run of small fields asks only once.
    auto& self = static_cast<BufferOutput&>(*output);
    self.commit();
    self.at = self.buffer_.reserve(count + spare);
    self.end = self.at + count + spare;
}

Module::Module(Library library, abi::Entry entry) : library_(std::move(library)), exports_(exports_of(entry)) {
    for (std::size_t place = 0; place < schema_.processes().size(); ++place)
        code_.push_back(code_at(exports_.processes, place, exports_.sizes));
    std::size_t place = schema_.message_hooks().size();
    for (const description::Part& remark : schema_.remarks()) {
        if (remark.name == description::remark::reloaded) reloads_[remark.type] = exports_.message_upgrades[place++];
    }
    for (const description::Part& remark : schema_.remarks()) {
        if (remark.name == description::remark::vetted) vettings_[remark.type] = exports_.message_upgrades[place++];
        if (remark.name == description::remark::always_vetted) always_vetted_.insert(remark.type);
    }
}

abi::ProcessType Module::table_code(std::size_t place) const {
    return code_at(exports_.tables, place, exports_.sizes);
}

std::shared_ptr<const Module> Module::load(const std::filesystem::path& file, const LibraryOpener& open) {
    const Library library = open(file);
    return std::shared_ptr<const Module>(new Module(library, entry_of(library.get())));
}

std::shared_ptr<const Module> Module::linked(abi::Entry entry) {
    return std::shared_ptr<const Module>(new Module(nullptr, entry));
}

schema::Problem Module::run_vetting(schema::TypeId type, const auto& call) const {
    Buffer reason;
    if (BufferOutput error(reason); call(&error) == abi::Status::ok) return std::nullopt;
    return fmt::format("in {}, {}", schema_.type(type).name, reason.view());
}

schema::Problem Module::load_earlier_state(const schema::Process& process, void* object, const schema::Schema& from,
                                           const schema::Process& saved_as, ByteView state,
                                           const schema::Conversion& rules) const {
    const bool is_directed = rehearsing_ != nullptr && rules.director != nullptr && rules.vets;
    if (const auto hook = schema::find_upgrade_hook(from, saved_as.state, schema_, process)) {
        if (!is_directed) return run_load(code(process).upgrades[*hook], object, state);
        return run_upgrade([&](abi::Output* error) {
            return rehearsing_->upgrade(object, *hook, to_abi(state), rules.director, error);
        });
    }
    if (auto problem = schema::check_rollback(from, saved_as, schema_, process, rules.drops)) return problem;
    Buffer converted;
    // Converting takes many times as long as loading, and the shard's other processes wait meanwhile.
    if (!schema::identical(from, saved_as.state, schema_, process.state)) {
        if (auto problem = schema::transcode(from, saved_as.state, state, schema_, process.state, converted, rules))
            return problem;
        state = converted.view();
    }
    if (auto problem = run_load(code(process).load, object, state)) return problem;
    if (is_directed) {
        return run_vetting(process.state, [&](abi::Output* error) {
            return rehearsing_->vet(object, to_abi(state), rules.director, error);
        });
    }
    return check_loaded(code(process), object, process.state, state, rules);
}

schema::Problem Module::check_loaded(const abi::ProcessType& code, const void* object, schema::TypeId type,
                                     ByteView loaded, const schema::Conversion& rules) const {
    if (always_vetted_.contains(type)) return vet(type, loaded, rules).problem;
    if (!(rules.vets ? may_arrive_changed(type) : schema::holds_map_or_set(schema_, type))) return std::nullopt;
    Buffer saved;
    {
        BufferOutput output(saved);
        code.save(object, &output);
    }
    if (saved.view() == loaded) return std::nullopt;
    if (Vetted vetted = vet(type, loaded, rules); vetted.problem || vetted.is_whole) return std::move(vetted.problem);
    return schema::check_entries_kept(schema_, type, loaded, saved.view(), rules);
}

schema::Problem Module::check_message(schema::TypeId type, ByteView message,
                                      const std::optional<schema::Conversion>& rules) const {
    const ByteView body = message.substr(schema::fingerprint_size);
    const auto reload = reloads_.find(type);
    if (reload == reloads_.end()) return std::nullopt;
    if (Vetted vetted = rules ? vet(type, body, *rules) : Vetted{}; vetted.problem || vetted.is_whole)
        return std::move(vetted.problem);
    Buffer reloaded;
    {
        Buffer reason;
        BufferOutput error(reason);
        BufferOutput same(reloaded);
        if (reload->second(to_abi(body), &same, &error) != abi::Status::ok) return std::string(unloadable_value);
    }
    if (!rules) return std::nullopt;
    return schema::check_entries_kept(schema_, type, body, reloaded.view().substr(schema::fingerprint_size), *rules);
}

bool Module::may_arrive_changed(schema::TypeId type) const {
    return vettings_.contains(type) || schema::holds_map_or_set(schema_, type);
}

Module::Vetted Module::vet(schema::TypeId type, ByteView value, const schema::Conversion& rules) const {
    const auto vetting = vettings_.find(type);
    if (!rules.vets || vetting == vettings_.end()) return {};
    Buffer merged;
    const schema::Problem problem = run_vetting(type, [&](abi::Output* error) {
        BufferOutput merged_output(merged);
        return vetting->second(to_abi(value), &merged_output, error);
    });
    return {problem, !problem && merged.empty()};
}

schema::Problem Module::upgrade_message(std::size_t hook, ByteView message, Buffer& out) const {
    return run_upgrade([&](abi::Output* error) {
        BufferOutput later(out);
        return exports_.message_upgrades[hook](to_abi(message.substr(schema::fingerprint_size)), &later, error);
    });
}

}  // namespace tandem
