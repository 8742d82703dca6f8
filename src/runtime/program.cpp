#include "runtime/program.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <new>

#include "runtime/limits.hpp"

namespace tandem::runtime {
namespace {

Retention retention_of(const schema::Process& process) {
    constexpr std::uint64_t century_seconds = 100ULL * 365 * 24 * 3600;  // Keeps the arithmetic on times in range.
    const Duration age = std::chrono::seconds(std::min(process.keep_output_seconds, century_seconds));
    return {std::max(age, limits::output_age), std::max(process.keep_output_records, limits::output_records)};
}

// Runs `call(error)`, a module's function, and turns its status into a problem.
template <class Call>
schema::Problem attempt(Call&& call) {
    Buffer error;
    const abi::Status status = [&] {
        BufferOutput output(error);
        return call(&output);
    }();
    if (status == abi::Status::ok) return std::nullopt;
    return status == abi::Status::threw ? std::string(error.view()) : "the saved state is malformed";
}

}  // namespace

Program::Program(ModuleHash hash, std::shared_ptr<const Module> module) : hash_(hash), module_(std::move(module)) {
    for (const schema::Process& process : schema().processes()) {
        ProcessType& type = types_.emplace_back();
        type.name = process.name;
        type.code = module_->code(process);
        for (const schema::Message& message : process.accepts) {
            type.accepts.push_back({message.fingerprint, message.name});
        }
        type.retention = retention_of(process);
        type.program = this;
        type.description = &process;
    }
}

const Program& Programs::get(ModuleHash hash) {
    if (const auto found = loaded_.find(hash); found != loaded_.end()) return found->second;
    return loaded_.try_emplace(hash, hash, source_(hash)).first->second;
}

Instance& Instance::operator=(Instance&& other) noexcept {
    reset();
    object_ = std::exchange(other.object_, nullptr);
    type_ = std::exchange(other.type_, nullptr);
    saved_ = std::exchange(other.saved_, nullptr);
    return *this;
}

schema::Problem Instance::start(const ProcessType& type) {
    const std::align_val_t alignment{type.code.alignment};
    void* const object = ::operator new(type.code.size, alignment);
    schema::Problem problem = attempt([&](abi::Output* error) { return type.code.construct(object, error); });
    if (problem) {
        ::operator delete(object, alignment);
    } else {
        object_ = object;
        type_ = &type;
    }
    return problem;
}

schema::Problem Instance::load(const ProcessType& type, ByteView state) {
    schema::Problem problem = start(type);
    if (!problem) problem = attempt([&](abi::Output* error) { return type.code.load(object_, to_abi(state), error); });
    if (problem) reset();
    return problem;
}

schema::Problem Instance::migrate(const ProcessType& type, const Instance& earlier) {
    Buffer state;
    earlier.save(state);
    schema::Problem problem = start(type);
    if (!problem) {
        const ProcessType& from = earlier.type();
        problem = type.program->module().load_earlier_state(*type.description, object_, from.program->schema(),
                                                            *from.description, state.view());
    }
    if (problem) reset();
    return problem;
}

void Instance::save(Buffer& out) const {
    if (saved_ != nullptr) return out.append(saved_->state);
    BufferOutput output(out);
    type_->code.save(object_, &output);
}

void Instance::reset() {
    if (object_ != nullptr) {
        type_->code.destroy(object_);
        ::operator delete (std::exchange(object_, nullptr), std::align_val_t{type_->code.alignment});
    }
    type_ = nullptr;
    saved_ = nullptr;
}

bool is_process_name(std::string_view name) {
    const std::size_t slash = name.find('/');
    return slash != std::string_view::npos && name.size() - slash - 1 <= limits::key_bytes && schema::is_utf8(name);
}

std::string explain_bad_name(const Program* program, std::string_view name) {
    if (!is_process_name(name)) {
        return fmt::format("a process is named type/key, with a key of at most {} bytes of UTF-8", limits::key_bytes);
    }
    if (program == nullptr) return "the cluster has no module yet: run `tandem deploy FILE`";
    return schema::explain_unknown_process(program->schema(), name.substr(0, name.find('/')));
}

}  // namespace tandem::runtime
