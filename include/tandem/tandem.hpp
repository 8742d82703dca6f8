// All that a module's author includes: TANDEM_FIELDS, tandem::Context and TANDEM_MODULE.
//
//     TANDEM_MODULE(types) { types.process<Meter, Reading, Silence>("meter"); }
#pragma once

#include "tandem/context.hpp"
#include "tandem/field_places.hpp"
#include "tandem/fields.hpp"
#include "tandem/process_code.hpp"

namespace tandem {

namespace detail {

struct DefinedProcess {
    description::Process description;
    description::Rules rules;
    abi::ProcessType code{};
    std::vector<abi::Load> upgrades;
};

class Exports;

}  // namespace detail

// What else can be said of a process type. The calls chain.
template <class Process, class... Listed>
class ProcessOptions {
public:
    ProcessOptions(detail::Describer& describer, detail::DefinedProcess& process)
        : describer_(describer), process_(process) {}

    // Keeps output records for longer than the default five minutes.
    ProcessOptions& keep_output_for(std::chrono::seconds age) {
        process_.description.keep_output_seconds = static_cast<std::uint64_t>(std::max<std::int64_t>(age.count(), 0));
        return *this;
    }

    // Keeps so many of the latest records whatever their age, in place of the default 1,000. It may be zero.
    ProcessOptions& keep_output_records(std::uint64_t count) {
        process_.description.keep_output_records = count;
        describer_.remark(description::remark::counts_records, process_.description.state, process_.description.name);
        return *this;
    }

    // If the running version's state has exactly the fields of `Earlier`, a deploy calls `upgrade(earlier)` on a new
    // Process for each one, in place of matching fields by name.
    template <class Earlier>
    ProcessOptions& upgrade_from() {
        static_assert(
            requires(Process & process, Earlier && earlier) { process.upgrade(std::move(earlier)); },
            "upgrade_from<Earlier>() needs the member `void upgrade(const Earlier&)`.");
        static_assert(detail::shape_of<Earlier>() != detail::shape_of<Process>(),
                      "The earlier state has the same fields as this one, so the hook would run at every deploy. "
                      "Rename the field whose meaning changed.");
        process_.description.upgrades_from.push_back(describer_.type<Earlier>());
        process_.upgrades.push_back(&detail::ProcessCode<Process>::template upgrade<Earlier>);
        return *this;
    }

    // Only processes and timers can send these messages. A client that tries is refused.
    template <class... Messages>
    ProcessOptions& internal() {
        add<Messages...>(process_.rules.internal);
        return *this;
    }

    // Only these messages start a process. Another gets 404, or goes back to its sender as tandem::Undelivered.
    template <class Message, class... More>
    ProcessOptions& starts_on() {
        add<Message, More...>(process_.rules.starts_on);
        return *this;
    }

private:
    template <class Message>
    static constexpr bool is_listed = (std::is_same_v<Message, Listed> || ...);

    template <class... Messages>
    static void add(std::vector<std::uint32_t>& fingerprints) {
        static_assert((is_listed<Messages> && ...), "List this message in types.process<> too.");
        (fingerprints.push_back(fingerprint_of<Messages>), ...);
    }

    detail::Describer& describer_;
    detail::DefinedProcess& process_;
};

// What can be said of a message type. The calls chain.
template <class Message>
class MessageOptions {
public:
    MessageOptions(detail::Describer& describer, std::vector<abi::UpgradeMessage>& upgrades)
        : describer_(describer), upgrades_(upgrades) {}

    // If a waiting message has exactly the fields of `Earlier`, and the name of either struct, a deploy calls
    // `upgrade(earlier)` on a new Message, in place of matching fields by name.
    template <class Earlier>
    MessageOptions& upgrade_from() {
        static_assert(
            requires(Message & message, Earlier && earlier) { message.upgrade(std::move(earlier)); },
            "upgrade_from<Earlier>() needs the member `void upgrade(const Earlier&)`.");
        description::MessageHook hook{describer_.type<Earlier>(), describer_.message<Message>()};
        describer_.module().message_hooks.push_back(std::move(hook));
        upgrades_.push_back(&detail::upgrade_message<Earlier, Message>);
        return *this;
    }

private:
    detail::Describer& describer_;
    std::vector<abi::UpgradeMessage>& upgrades_;
};

template <class... Messages>
struct Ignoring {};

// For Types::process: messages that the struct has handlers for, and that this type of process does not accept.
// `Late<Reply>` among them says that such a reply may be dropped if it comes after its ask has ended.
template <class... Messages>
inline constexpr Ignoring<Messages...> ignoring;

// For Types::service: it does no harm if the service acts twice on one such request, or takes one for the repeat of an
// equal one. That suits a look-up, and not a payment.
inline constexpr struct HarmlessToRepeat {
} harmless_to_repeat;

// The argument of TANDEM_MODULE.
class Types {
public:
    // Makes "name/anything" a Process that accepts these messages, from clients, other processes and its own timers.
    // Every handler's message must be listed, except tandem::Exited and tandem::Undelivered.
    template <class Process, class... Messages, class... Ignored>
    auto process(std::string_view name, Ignoring<Ignored...> ignored = {}) {
        static_assert(HasFields<Process>, "A process must be a struct with TANDEM_FIELDS.");
        if constexpr (has_own_exited_handler<Process> && !(std::is_same_v<Messages, Exited> || ...)) {
            return process<Process, Messages..., Exited>(name, ignored);
        } else if constexpr ((detail::NamesInHandler<Process, Undelivered> ||
                              (detail::HandlesRefusal<Process, Messages> || ...)) &&
                             !(std::is_same_v<Messages, Undelivered> || ...)) {
            return process<Process, Messages..., Undelivered>(name, ignored);
        } else {
            detail::require_handlers_listed<Process, Messages..., Ignored...>();
            detail::LateReplies<Process, Messages...>::template require_allowed_for<Ignored...>();
            using Code = detail::ProcessCode<Process, Ignored...>;
            detail::DefinedProcess& defined = processes_.emplace_back();
            defined.description.name = name;
            defined.description.state = describer_.type<Process>();
            defined.description.accepts = {describer_.message<Messages>()...};
            defined.code = {sizeof(Process),
                            alignof(Process),
                            &Code::construct,
                            &Code::destroy,
                            &Code::save,
                            &Code::load,
                            &Code::template handle<Messages...>,
                            nullptr};
            (note_rules<Process, Messages>(defined.rules), ...);
            (remark_on<Process, Messages>(name), ...);
            offer_vetting<Process>();
            if (!detail::holds<detail::HasOwnLoading, Process>())
                describer_.remark(description::remark::always_loads, defined.description.state);
            describer_.remark(description::field_places_remark, defined.description.state,
                              detail::encoded_field_places<Process>(name));
            return ProcessOptions<Process, Messages...>(describer_, defined);
        }
    }

    template <class Message>
    MessageOptions<Message> message() {
        return {describer_, message_upgrades_};
    }

    // Declares read-only data that `tandem table set NAME FILE` changes, and any handler reads with ctx.table<Table>().
    template <class Table>
    void table(std::string_view name) {
        static_assert(HasFields<Table>, "A table must be a struct with TANDEM_FIELDS.");
        using Code = detail::ProcessCode<Table>;
        describer_.module().tables.push_back({std::string(name), describer_.message<Table>()});
        tables_.push_back({sizeof(Table), alignof(Table), &Code::construct, &Code::destroy, &Code::save, &Code::load,
                           nullptr, nullptr});
        offer_vetting<Table>();
    }

    // Declares an outside service, which `tandem service set NAME` locates. ctx.ask("NAME/path", Request{}, ...) posts
    // the request to it. Declare the name once for each type of request that it takes. A deploy refuses a new
    // one that has no field `idempotency_key`, by which a restored process gives a call the key that it had before.
    template <class Request, class Reply>
    void service(std::string_view name) {
        static_assert(HasFields<Request> && HasFields<Reply>,
                      "A service's request and reply must be structs with TANDEM_FIELDS.");
        describer_.remark(description::remark::service_request, describer_.message<Request>().type, name);
        describer_.remark(description::remark::service_reply, describer_.message<Reply>().type, name);
        describer_.module().sendable.push_back(fingerprint_of<Reply>);
    }

    template <class Request, class Reply>
    void service(std::string_view name, HarmlessToRepeat /*harmless*/) {
        service<Request, Reply>(name);
        describer_.remark(description::remark::harmless_to_repeat, describer_.message<Request>().type, name);
    }

private:
    friend class detail::Exports;

    template <class Process, class Message>
    static void note_rules(description::Rules& rules) {
        if (!detail::Handles<Process, Message> || std::is_same_v<Message, Undelivered>) {
            rules.internal.push_back(fingerprint_of<Message>);
        }
        if (detail::IsPurpose<Process, Message>) rules.purposes.push_back(fingerprint_of<Message>);
    }

    template <class Process, class Message>
    void remark_on(std::string_view process) {
        const description::TypeId type = describer_.type<Message>();
        if (!detail::Handles<Process, Message>) describer_.remark(description::remark::only_in_asks, type, process);
        if (detail::HandlesRefusal<Process, Message>)
            describer_.remark(description::remark::refusal_ends_ask, type, process);
        describer_.remark(description::remark::reloaded, type);
        reloads_.push_back(&detail::reload_message<Message>);
        offer_vetting<Message>();
    }

    template <class Message>
    void offer_vetting() {
        if constexpr (detail::holds<detail::IsOwnSavedAs, Message>()) {
            describer_.remark(description::remark::vetted, describer_.type<Message>());
            vettings_.push_back(&detail::vet_message<Message>);
        }
    }

    template <class Process>
    static constexpr bool has_own_exited_handler =
        detail::Handles<Process, Exited> && !detail::Handles<Process, detail::Unrelated>;

    detail::Describer describer_;
    std::deque<detail::DefinedProcess> processes_;  // A deque, because ProcessOptions refer to its items.
    std::vector<abi::UpgradeMessage> message_upgrades_;
    std::vector<abi::UpgradeMessage> reloads_;
    std::vector<abi::UpgradeMessage> vettings_;
    std::vector<abi::ProcessType> tables_;
};

namespace detail {

// Owns everything that an abi::Module points to.
class Exports {
public:
    explicit Exports(void (*define)(Types&)) noexcept {
        Scratch error;
        const abi::Status status = guarded(&error, [&] {
            define(types_);
            publish();
            return abi::Status::ok;
        });
        failure_ = error.view();
        if (status != abi::Status::ok) module_.failure = failure_.c_str();
    }

    [[nodiscard]] const abi::Module* module() const { return &module_; }

private:
    void publish() {
        Describer& describer = types_.describer_;
        describer.message<Exited>();
        std::multimap<std::uint32_t, const OutgoingType*> outgoing;  // Sorted, so that link order does not show.
        for (const OutgoingType* type = OutgoingType::first; type != nullptr; type = type->next) {
            outgoing.emplace(type->fingerprint, type);
        }
        bool ends_asks = false;
        for (const auto& [fingerprint, type] : outgoing) {
            ends_asks |= type->describe == &describe_use_of_end_ask;
            if (type->describe != &describe_use_of_end_ask) type->describe(describer);
            if (type->use == OutgoingType::Use::sendable) describer.module().sendable.push_back(fingerprint);
        }
        if (ends_asks) describe_use_of_end_ask(describer);
        // So that an earlier node can run a module which asks nothing new of it.
        if (!ends_asks) module_.sizes = abi::sizes_without_end_ask;
        if (!outgoing.contains(0)) module_.sizes.calls = offsetof(abi::Calls, table) + sizeof abi::Calls::table;
        for (DefinedProcess& process : types_.processes_) {
            describer.module().processes.push_back(process.description);
            describer.module().rules.push_back(process.rules);
            process.code.upgrades = process.upgrades.data();
            code_.push_back(process.code);
        }
        describer.append_remarks();
        for (const abi::UpgradeMessage reload : types_.reloads_) types_.message_upgrades_.push_back(reload);
        for (const abi::UpgradeMessage vet : types_.vettings_) types_.message_upgrades_.push_back(vet);
        description_ = encode_value(describer.module());
        module_.description = {description_.data(), description_.size()};
        module_.processes = code_.data();
        module_.message_upgrades = types_.message_upgrades_.data();
        module_.tables = types_.tables_.data();
    }

    Types types_;
    std::vector<abi::ProcessType> code_;
    std::string description_;
    std::string failure_;
    abi::Module module_{abi::version, {}, nullptr, nullptr, abi::sizes, nullptr, nullptr};
};

}  // namespace detail

// An abi::Entry for the module that `void define(tandem::Types&)` describes. Tests can make several this way.
template <void (*Define)(Types&)>
const abi::Module* module_entry() {
    static const detail::Exports exports(Define);
    return exports.module();
}

}  // namespace tandem

// A program that links several modules gives each its own entry.
#ifndef TANDEM_MODULE_ENTRY
#define TANDEM_MODULE_ENTRY tandem_module
#endif

// Once in a module, at global scope.
#define TANDEM_MODULE(types)                                                                       \
    static void tandem_define_module(::tandem::Types&);                                            \
    extern "C" [[gnu::visibility("default")]] const ::tandem::abi::Module* TANDEM_MODULE_ENTRY() { \
        return ::tandem::module_entry<&tandem_define_module>();                                    \
    }                                                                                              \
    static void tandem_define_module(::tandem::Types&(types))
