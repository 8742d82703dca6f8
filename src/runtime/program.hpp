// Modules as the runtime uses them. All that an event needs of a process type lies together, and a node's shards
// share it, so it is usually in the cache.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "module/module.hpp"
#include "runtime/node_core.hpp"
#include "runtime/output_log.hpp"
#include "schema/utf8.hpp"

namespace tandem::runtime {

class Program;

struct ProcessType {
    struct Accepted {
        std::uint32_t fingerprint = 0;
        std::string_view name;
    };

    std::string name;
    abi::ProcessType code{};
    boost::container::small_vector<Accepted, 8> accepts;
    Retention retention;
    const Program* program = nullptr;
    const schema::Process* description = nullptr;

    // Null unless the type has a handler for exactly this version of the message.
    [[nodiscard]] const Accepted* find_accepted(ByteView message) const {
        const std::uint32_t fingerprint = schema::fingerprint_in(message);
        for (const Accepted& accepted : accepts) {
            if (accepted.fingerprint == fingerprint) return &accepted;
        }
        return nullptr;
    }

    // As `is_process_name`, for a name that is known to start with this type's.
    [[nodiscard]] bool has_sound_key(std::string_view process) const {
        return process.size() - name.size() - 1 <= limits::key_bytes && schema::is_utf8(process);
    }
};

class Program {
public:
    Program(ModuleHash hash, std::shared_ptr<const Module> module);
    Program(const Program&) = delete;
    Program& operator=(const Program&) = delete;
    ~Program() = default;

    [[nodiscard]] ModuleHash hash() const { return hash_; }
    [[nodiscard]] const Module& module() const { return *module_; }
    [[nodiscard]] const schema::Schema& schema() const { return module_->schema(); }

    // Of the process named "type/key", or null.
    [[nodiscard, gnu::always_inline]] const ProcessType* type_of(std::string_view process) const {
        for (const ProcessType& type : types_) {
            const std::size_t size = type.name.size();
            if (process.size() <= size || process[size] != '/') continue;
            if (same_bytes({process.data(), size}, type.name)) return &type;
        }
        return nullptr;
    }

private:
    std::vector<ProcessType> types_;
    ModuleHash hash_;
    std::shared_ptr<const Module> module_;
};

// Loads each module once and keeps it, since processes and old messages may refer to it at any later time.
class Programs {
public:
    explicit Programs(ModuleSource source) : source_(std::move(source)) {}

    // Throws whatever the source throws.
    const Program& get(ModuleHash hash);

private:
    ModuleSource source_;
    std::map<ModuleHash, Program> loaded_;
};

// A process's state as a native object. Empty while the process is not running.
class Instance {
public:
    struct Saved {
        const ProcessType* type = nullptr;
        ByteView state;
    };

    Instance() = default;
    Instance(Instance&& other) noexcept { *this = std::move(other); }
    Instance& operator=(Instance&& other) noexcept;
    Instance(const Instance&) = delete;
    Instance& operator=(const Instance&) = delete;
    ~Instance() { reset(); }

    // These three fill an empty Instance, and leave it empty if there is a problem.
    [[nodiscard]] schema::Problem start(const ProcessType& type);
    [[nodiscard]] schema::Problem load(const ProcessType& type, ByteView state);
    [[nodiscard]] schema::Problem migrate(const ProcessType& type, const Instance& earlier);
    // Makes an empty Instance pass for a state that is not loaded. It has no object, and must not outlast `saved`.
    void stand_for(const Saved& saved) {
        saved_ = &saved;
        type_ = saved.type;
    }

    void save(Buffer& out) const;
    void reset();

    explicit operator bool() const { return type_ != nullptr; }
    [[nodiscard]] void* object() const { return object_; }
    [[nodiscard]] const ProcessType& type() const { return *type_; }

private:
    void* object_ = nullptr;
    const ProcessType* type_ = nullptr;
    const Saved* saved_ = nullptr;
};

// Whether the name is "type/key" with a key that is short enough and UTF-8.
bool is_process_name(std::string_view name);
// Why `program`, which may be null, has no process of this name.
std::string explain_bad_name(const Program* program, std::string_view name);

}  // namespace tandem::runtime
