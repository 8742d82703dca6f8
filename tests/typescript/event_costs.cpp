// Usage: tandem-event-costs MODULE.so
// Prints the processor time of an event for each type in modules/costs.ts, on a node whose calls do nothing.
#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <stdexcept>
#include <tandem/abi.hpp>
#include <tandem/description.hpp>
#include <tandem/encoding.hpp>

namespace tandem {
namespace {

constexpr std::int64_t warm_up_events = 1000;
constexpr std::int64_t timed_events = 20'000;

abi::Calls idle_calls() {
    return {.send = [](abi::Context*, abi::Bytes, abi::Bytes) { return abi::Refusal(); },
            .after =
                [](abi::Context*, std::int64_t, abi::Bytes, std::uint64_t* timer) {
                    *timer = 1;
                    return abi::Refusal();
                },
            .cancel = [](abi::Context*, std::uint64_t) {},
            .scratch =
                [](std::size_t size) {
                    static void* const memory = std::memset(std::aligned_alloc(64, size / 64 * 64 + 64), 0, size);
                    return memory;
                },
            .caller = [](abi::Context*) { return abi::Bytes(); }};
}

// Each of the message's fields is a whole number.
std::string message_of(const description::Module& described, const description::Message& type, std::int64_t number) {
    std::string bytes(reinterpret_cast<const char*>(&type.fingerprint), sizeof type.fingerprint);
    for (std::size_t left = described.types[type.type].parts.size(); left > 0; --left) bytes += encode_value(number);
    return bytes;
}

double time_event_us(const abi::ProcessType& code, const std::vector<std::string>& messages) {
    const abi::Calls calls = idle_calls();
    abi::Context context{.calls = &calls};
    detail::Scratch error;
    std::vector<std::max_align_t> process(code.size / sizeof(std::max_align_t) + 1);
    code.construct(process.data(), &error);
    std::clock_t began = 0;
    for (const std::string& message : messages) {
        if (&message == &messages[warm_up_events]) began = std::clock();
        if (code.handle(process.data(), &context, {message.data(), message.size()}, &error) != abi::Status::ok)
            throw std::runtime_error(std::string(error.view()));
    }
    const std::clock_t took = std::clock() - began;
    code.destroy(process.data());
    return 1e6 * static_cast<double>(took) / CLOCKS_PER_SEC / timed_events;
}

void print_costs(const abi::Module& module) {
    description::Module described;
    if (!decode_value({module.description.data, module.description.size}, described))
        throw std::runtime_error("the module did not start");
    for (const abi::ProcessType* code = module.processes; const description::Process& type : described.processes) {
        std::vector<std::string> messages(warm_up_events + timed_events);
        for (std::int64_t number = 0; std::string & message : messages)
            message = message_of(described, type.accepts.front(), number++);
        std::printf("%-16s %6.1f us\n", type.name.c_str(), time_event_us(*code++, messages));
    }
}

}  // namespace
}  // namespace tandem

int main(int count, char** arguments) {
    void* const library = count == 2 ? ::dlopen(arguments[1], RTLD_NOW) : nullptr;
    void* const entry = library == nullptr ? nullptr : ::dlsym(library, "tandem_module");
    if (entry == nullptr) {
        std::fputs("Give the path of the module that `tandem build` makes of costs.ts.\n", stderr);
        return 2;
    }
    tandem::print_costs(*reinterpret_cast<const tandem::abi::Module* (*)()>(entry)());
}
