// The entry of a module that `tandem build` has linked: a TypeScript program, and perhaps C++ types, behind abi.hpp.
#include <tandem/process_code.hpp>

#include "module/rehearsing.hpp"
#include "script/description.hpp"
#include "script/event.hpp"
#include "script/revision.hpp"

extern "C" {
[[gnu::visibility("hidden")]] extern const char tandem_script_plan[];  // NOLINT(*-avoid-c-arrays)
[[gnu::visibility("hidden")]] extern const std::uint64_t tandem_script_plan_size;
// What TANDEM_MODULE defines, if C++ was given too.
[[gnu::weak, gnu::visibility("hidden")]] const tandem::abi::Module* tandem_native_module();
}

namespace tandem::script {
namespace {

using abi::Status;
using detail::guarded;

std::string_view view(abi::Bytes bytes) {
    return {bytes.data, bytes.size};
}

// Owns everything that the abi::Module points to.
class Exports {
public:
    Exports() noexcept {
        detail::Scratch error;
        const Status status = guarded(&error, [&] {
            publish();
            return Status::ok;
        });
        failure_ = error.view();
        if (status != Status::ok) module.failure = failure_.c_str();
    }

    std::optional<Program> program;
    std::vector<State> initial_states;  // Of the classes, and then of the tables.
    std::vector<Conversion> conversions;
    abi::Module module{abi::version, {}, nullptr, nullptr, abi::sizes, nullptr, nullptr};

private:
    void publish();
    void list_conversions(const abi::Module* native, const description::Module& described);

    std::string description_;
    std::string failure_;
    std::vector<abi::ProcessType> processes_;
    std::vector<abi::ProcessType> tables_;
    std::vector<abi::UpgradeMessage> message_upgrades_;
};

const Exports& exports() {
    static const Exports only;
    return only;
}

const Program& the_program() {
    return *exports().program;
}

const Class* class_of(TypeId state) {
    const std::vector<Class>& classes = the_program().classes;
    const auto found = std::ranges::find(classes, state, [](const Class& each) { return each.plan->state; });
    return found == classes.end() ? nullptr : &*found;
}

// As `guarded`, and tells bytes that are no value at all from a failure of the script.
Status attempt(abi::Output* error, const auto& body) noexcept {
    return guarded(error, [&] {
        try {
            body();
            return Status::ok;
        } catch (const Malformed&) {
            return Status::malformed;
        }
    });
}

void without_node(const std::function<void(Event&)>& use) {
    Machine::borrow(the_program().image.bytes.size(), [&](Machine& machine) {
        Event event(the_program(), machine, static_cast<abi::Context*>(nullptr));
        use(event);
    });
}

// With no director, it replays every waiting handler.
void rehearse(const Class& its_class, State& state, const Method* hook, abi::Director* director) {
    if (!the_program().has_flows(state)) return;
    const auto& flows = state.stores.back().entries;
    auto flow = flows.end();
    std::size_t place = flows.size();
    const auto find_next = [&] {
        while (place != 0) {
            const std::string& saved = (--flow)->second;
            --place;
            if (!FlowStore::is_handler_or_kept(flow->first.number)) continue;
            if (director == nullptr || director->wants(director, place, {saved.data(), saved.size()})) return true;
        }
        return false;
    };
    if (!find_next()) return;
    std::vector<TypeId> hooked;
    for (std::size_t number = 0; const MessageHookPlan& each : the_program().plan.message_hooks) {
        if (director != nullptr && director->uses_hook(director, number++)) hooked.push_back(each.later);
    }
    // If this runs twice, it goes on with the handler that needed more memory.
    Machine::borrow(the_program().image.bytes.size(), [&](Machine& machine) {
        for (bool is_found = true; is_found; is_found = find_next()) {
            // Each gets the fuel and the memory that its next event will have.
            Event(the_program(), machine, nullptr).rehearse(its_class, state, flow->first.number, hook, hooked);
            if (director != nullptr) director->has_passed(director, machine.burnt_fuel());
        }
    });
}

// A state from C++, or one whose Store has become a Map, has never been in the engine.
void require_room_in_engine(const Class& its_class, std::string_view saved) {
    constexpr std::size_t few_bytes = 1 << 20;
    const Shapes& shapes = the_program().shapes;
    State state(shapes, its_class.initial.type);
    ValueReader reader(shapes, saved, ValueReader::Purpose::skipping);
    reader.read_fields(state.type, state.field_count(shapes), undefined);
    const std::string_view fields(saved.data(), reader.input().position());
    if (reader.was_small() && fields.size() <= few_bytes) return;
    state.fields = fields;
    without_node([&](Event& event) {
        event.copy_in_and_out(its_class, state,
                              "a trial of its state, which every event copies. Keep a large collection in a Store");
    });
}

State after_copying(const State& state, const Revision::Batches& batches, std::string_view purpose) {
    State copy;
    Machine::borrow(the_program().image.bytes.size(), [&](Machine& machine) {
        copy = state;
        for (const std::vector<std::string>& units : batches)
            Event(the_program(), machine, nullptr).copy_in_and_out(*class_of(state.type), copy, purpose, units);
    });
    return copy;
}

// A process or a table, which a deploy may have converted.
void load_and_revise(State& state, std::string_view saved) {
    const Program& program = the_program();
    if (!program.load_state(state, saved)) return;
    const Revision revision(program.shapes, state, NoteStore(*program.notes_of(state)));
    if (!revision.to_rewrite.empty()) {
        state = after_copying(state, revision.to_rewrite,
                              "a field that stored objects have had undeclared. Declare it with the type that it has "
                              "there, or give the new field another name");
    }
    if (revision.to_try.empty()) return;
    after_copying(state, revision.to_try,
                  "an object that lies in two places, whose types now disagree. Change both alike, or first let an "
                  "event or a hook give each place a copy");
}

void vet_value(TypeId type, std::string_view bytes) {
    ValueReader(the_program().shapes, bytes, ValueReader::Purpose::vetting).read_whole(type);
    if (const Class* const its_class = class_of(type)) require_room_in_engine(*its_class, bytes);
}

Status vet_loaded(void* object, abi::Bytes saved, abi::Director* director, abi::Output* error) noexcept {
    return attempt(error, [&] {
        State& state = *static_cast<State*>(object);
        vet_value(state.type, view(saved));
        rehearse(*class_of(state.type), state, nullptr, director);
    });
}

// The functions of abi.hpp have no argument that could name a type. So there is one for each place, which knows it.
template <class Code, class Function, std::size_t... Place>
constexpr auto numbered(std::index_sequence<Place...> /*places*/) {
    return std::array<Function, sizeof...(Place)>{&Code::template at<Place>...};
}

auto function_at(const auto& functions, std::size_t place, std::string_view what) {
    if (place < functions.size()) return functions[place];
    throw std::runtime_error("the module has too many " + std::string(what));
}

struct Construct {
    [[gnu::noinline]] static Status run(std::size_t place, void* object, abi::Output* error) noexcept {
        return attempt(error, [&] { new (object) State(exports().initial_states[place]); });
    }
    template <std::size_t Place>
    static Status at(void* object, abi::Output* error) noexcept {
        return run(Place, object, error);
    }
};

struct Upgrade {
    [[gnu::noinline]] static Status run(void* object, std::size_t place, abi::Bytes saved, abi::Director* director,
                                        abi::Output* error) noexcept {
        return attempt(error, [&] {
            State& state = *static_cast<State*>(object);
            const Class& its_class = *class_of(state.type);
            const Method& hook = its_class.plan->hooks[place];
            without_node([&](Event& event) {
                State earlier(the_program().shapes, hook.takes);
                the_program().load_state(earlier, view(saved));
                state = its_class.initial;
                event.upgrade(its_class, hook, earlier, state);
            });
            rehearse(its_class, state, &hook, director);
        });
    }
    template <std::size_t Place>
    static Status at(void* object, abi::Bytes saved, abi::Output* error) noexcept {
        return run(object, Place, saved, nullptr, error);
    }
};

struct Convert {
    static void vet(TypeId type, std::string_view bytes) {
        const Program& program = the_program();
        vet_value(type, bytes);
        const Class* const its_class = class_of(type);
        if (its_class == nullptr || !program.has_flows(its_class->initial)) return;
        State state = its_class->initial;
        load_and_revise(state, bytes);
        rehearse(*its_class, state, nullptr, nullptr);
    }

    static void reload(TypeId type, std::string_view body, abi::Output& out) {
        ValueReader(the_program().shapes, body, ValueReader::Purpose::skipping).read_whole(type);
        detail::put_bytes(out, &the_program().fingerprints[type], sizeof(std::uint32_t));
        detail::put_bytes(out, body.data(), body.size());
    }

    [[gnu::noinline]] static Status run(std::size_t place, abi::Bytes in, abi::Output* out,
                                        abi::Output* error) noexcept {
        const Conversion& conversion = exports().conversions[place];
        return attempt(error, [&] {
            if (conversion.job == Conversion::Job::vet) return vet(conversion.subject, view(in));
            if (conversion.job == Conversion::Job::reload) return reload(conversion.subject, view(in), *out);
            without_node([&](Event& event) { event.upgrade_message(conversion.subject, view(in), *out); });
        });
    }
    template <std::size_t Place>
    static Status at(abi::Bytes in, abi::Output* out, abi::Output* error) noexcept {
        return run(Place, in, out, error);
    }
};

constexpr auto constructors =
    numbered<Construct, decltype(abi::ProcessType::construct)>(std::make_index_sequence<256>());
constexpr auto upgrades = numbered<Upgrade, abi::Load>(std::make_index_sequence<128>());
constexpr auto converters = numbered<Convert, abi::UpgradeMessage>(std::make_index_sequence<1024>());

void destroy(void* object) noexcept {
    static_cast<State*>(object)->~State();
}

void save(const void* object, abi::Output* out) noexcept {
    static_cast<const State*>(object)->save(the_program().shapes, *out);
}

Status load_saved(void* object, abi::Bytes saved, abi::Output* error) noexcept {
    return attempt(error, [&] { load_and_revise(*static_cast<State*>(object), view(saved)); });
}

Status handle(void* object, abi::Context* node, abi::Bytes message, abi::Output* error) noexcept {
    return guarded(error, [&] {
        State& state = *static_cast<State*>(object);
        void* const memory = node->calls->scratch(Machine::largest_bytes);
        if (memory == nullptr) throw std::bad_alloc();
        Machine machine(memory);
        try {
            return Event(the_program(), machine, node).handle(*class_of(state.type), state, view(message));
        } catch (const Malformed&) {
            return Status::malformed;  // The message is read first, so nothing has run.
        }
    });
}

abi::ProcessType code_at(std::size_t place) {
    return {sizeof(State), alignof(State), function_at(constructors, place, "types of process and tables"),
            &destroy,      &save,          &load_saved,
            &handle,       upgrades.data()};
}

// The node expects the hooks, then the reloads and then the vettings, and of each the C++ ones first.
void Exports::list_conversions(const abi::Module* native, const description::Module& described) {
    using Job = Conversion::Job;
    const auto remarks = [&](std::string_view name) -> std::size_t {
        return std::ranges::count(described.types.back().parts, name, &description::Part::name);
    };
    const std::array totals{std::pair(Job::upgrade, described.message_hooks.size()),
                            std::pair(Job::reload, remarks(description::remark::reloaded)),
                            std::pair(Job::vet, remarks(description::remark::vetted))};
    std::size_t taken = 0;
    for (const auto& [job, total] : totals) {
        const std::size_t own = std::ranges::count(conversions, job, &Conversion::job);
        for (std::size_t left = total - own; left > 0; --left)
            message_upgrades_.push_back(native->message_upgrades[taken++]);
        for (std::size_t place = 0; place < conversions.size(); ++place) {
            if (conversions[place].job == job) message_upgrades_.push_back(function_at(converters, place, "messages"));
        }
    }
}

void Exports::publish() {
    const abi::Module* const native = tandem_native_module == nullptr ? nullptr : tandem_native_module();
    description::Module described;
    if (native != nullptr) {
        if (native->failure != nullptr) throw std::runtime_error(native->failure);
        if (!decode_value(view(native->description), described)) throw Malformed();
        processes_.assign(native->processes, native->processes + described.processes.size());
        tables_.assign(native->tables, native->tables + described.tables.size());
    }
    program.emplace(std::string_view(tandem_script_plan, tandem_script_plan_size));
    conversions = add_to_description(*program, described);
    list_conversions(native, described);
    for (const Class& each : program->classes) {
        function_at(upgrades, each.plan->hooks.size(), "hooks in one class");
        processes_.push_back(code_at(initial_states.size()));
        initial_states.push_back(each.initial);
    }
    for (const TablePlan& table : program->plan.tables) {
        tables_.push_back(code_at(initial_states.size()));
        initial_states.emplace_back(program->shapes, table.value).fields = table.initial;
    }
    if (std::ranges::count(described.types.back().parts, description::remark::ends_asks, &description::Part::name) == 0)
        module.sizes = abi::sizes_without_end_ask;
    description_ = encode_value(described);
    module.description = {description_.data(), description_.size()};
    module.processes = processes_.data();
    module.message_upgrades = message_upgrades_.data();
    module.tables = tables_.data();
}

}  // namespace
}  // namespace tandem::script

extern "C" [[gnu::visibility("default")]] const tandem::abi::Module* tandem_module() {
    return &tandem::script::exports().module;
}

extern "C" [[gnu::visibility("default")]] const tandem::abi::Rehearsing* tandem_module_rehearsing() {
    static constexpr tandem::abi::Rehearsing rehearsing{&tandem::script::Upgrade::run, &tandem::script::vet_loaded};
    return &rehearsing;
}
