// A module's description, checked and indexed. Nothing in this folder runs a module's code, so hosts, gateways and
// clients can all use it. A Schema never changes, so threads may share one.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <tandem/description.hpp>
#include <vector>

#include "base/buffer.hpp"
#include "base/short_bytes.hpp"

namespace tandem::schema {

using description::Enum;
using description::Kind;
using description::Message;
using description::MessageHook;
using description::Process;
using description::Rules;
using description::Table;
using description::Type;
using description::TypeId;

// Empty on success; otherwise a sentence for a person, which names the field and the cause.
using Problem = std::optional<std::string>;

// A client's value may nest less deeply than a module's own, and may hold no number that its enum lacks.
enum class Origin : bool { module, client };

inline constexpr std::size_t max_input_depth = 64;
inline constexpr std::size_t fingerprint_size = 4;

// Zero, which no type has, if the message is too short to hold one.
inline std::uint32_t fingerprint_in(ByteView message) {
    return message.size() < fingerprint_size ? 0 : word_at<std::uint32_t>(message.data());
}

// An outside service, for one of the requests that it takes.
struct Service {
    std::string name;
    Message request;
    Message reply;
};

class Schema {
public:
    // From what `tandem describe-module` prints. Throws std::runtime_error unless it is a sound description.
    // Its lists are searched by scanning, so give a `longest_list` for one that a client has sent.
    explicit Schema(ByteView description, std::size_t longest_list = SIZE_MAX);

    [[nodiscard]] const std::string& encoded() const { return encoded_; }
    [[nodiscard]] const std::vector<Process>& processes() const { return module_.processes; }
    [[nodiscard]] const std::vector<Message>& messages() const { return module_.messages; }
    [[nodiscard]] const Type& type(TypeId id) const { return module_.types[id]; }
    [[nodiscard]] const std::vector<Enum>& enums() const { return module_.enums; }
    [[nodiscard]] const std::vector<MessageHook>& message_hooks() const { return module_.message_hooks; }
    // `process` is one of processes().
    [[nodiscard]] const Rules& rules(const Process& process) const {
        return module_.rules[static_cast<std::size_t>(&process - module_.processes.data())];
    }
    [[nodiscard]] const std::vector<Table>& tables() const { return module_.tables; }
    [[nodiscard]] const std::vector<Service>& services() const { return services_; }
    [[nodiscard]] bool has_service(std::string_view name) const;

    [[nodiscard]] bool is_of_0_4() const { return module_.format == 1; }  // It then names no enumerator.
    // Whether anything but a client can be the source of this message.
    [[nodiscard]] bool may_send(const Message& message) const;

    // Only a module that was built with 0.5.1 or later makes remarks. Of any other, the next four know nothing.
    [[nodiscard]] bool has_remarks() const { return has_remarks_; }
    [[nodiscard]] std::span<const description::Part> remarks() const {
        return has_remarks_ ? module_.types.back().parts : std::span<const description::Part>();
    }
    // Empty unless it is a time of another clock than the system's.
    [[nodiscard]] std::string_view clock_of(TypeId id) const;
    [[nodiscard]] bool is_unlisted_enum(TypeId id) const;
    // Whether the process handles the message only as a reply to an ask, or as its purpose.
    [[nodiscard]] bool is_only_for_asks(const Process& process, const Message& message) const;

    [[nodiscard]] bool reads_caller() const { return reads_caller_; }
    // Whether a service's refusal ends an ask of the process that has the purpose of this name.
    [[nodiscard]] bool refusal_ends_ask(const Process& process, std::string_view purpose) const;

    // How many of its latest records the process keeps, whatever their age.
    [[nodiscard]] std::uint64_t kept_records(const Process& process) const;
    static constexpr std::uint64_t usual_kept_records = 1000;

    // Whether loading the process's state may run its author's code. Of a module from before 0.6.0, any may.
    [[nodiscard]] bool may_fail_to_load(const Process& process) const;

    // Each is null if there is none.
    [[nodiscard]] const Enum* enum_of(TypeId id) const {
        return enum_places_[id] == 0 ? nullptr : &module_.enums[enum_places_[id] - 1];
    }
    [[nodiscard]] const Process* find_process(std::string_view type_name) const;
    [[nodiscard]] const Table* find_table(std::string_view name) const;
    [[nodiscard]] const Service* find_service(std::string_view name, std::string_view request) const;
    [[nodiscard]] const Message* find_message(std::uint32_t fingerprint) const;

    // A type's smallest encoding is this many zero bytes, and at least one.
    [[nodiscard]] std::size_t smallest_size(TypeId id) const { return smallest_sizes_[id]; }

private:
    std::string encoded_;
    description::Module module_;
    std::vector<std::size_t> smallest_sizes_;
    std::vector<std::size_t> enum_places_;  // By type, and counted from 1.
    std::vector<Service> services_;
    bool has_remarks_ = false;
    bool reads_caller_ = false;
};

// The one Schema of this program for that description. Most deploys change no type, and a box has many threads.
std::shared_ptr<const Schema> shared_schema(ByteView description);

// Of a type of process, a table or a service.
bool is_valid_type_name(std::string_view name);

// The message that the process accepts by that name or fingerprint, or null.
const Message* find_accepted(const Process& process, std::string_view name);
const Message* find_accepted(const Process& process, std::uint32_t fingerprint);

// Sentences for a failed search, which list what there is.
std::string explain_unknown_process(const Schema& schema, std::string_view type_name);
std::string explain_unknown_table(const Schema& schema, std::string_view name);
std::string explain_unaccepted(const Process& process, std::string_view message_name);
// The same for a client, whose list leaves out the internal messages.
std::string explain_unaccepted(const Schema& schema, const Process& process, std::string_view message_name);

// Whether a client may send this message, which the process accepts.
[[nodiscard]] Problem check_not_internal(const Schema& schema, const Process& process, const Message& message);
// Whether bytes from outside are one whole message (fingerprint and body) that the process accepts.
[[nodiscard]] Problem validate_input(const Schema& schema, const Process& process, ByteView message);

}  // namespace tandem::schema
