// Preloaded into a box, this makes each look-up of "localhost" wait while the folder NAME_SERVER has a file "silent".
// With a file "away" it fails. It leaves the file "asked" there.
#include <dlfcn.h>
#include <netdb.h>

#include <filesystem>
#include <fstream>
#include <thread>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved ones.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
    if (name != nullptr && std::string_view(name) == "localhost") {
        const std::filesystem::path folder = std::getenv("NAME_SERVER");
        const std::ofstream asked(folder / "asked");
        while (exists(folder / "silent")) std::this_thread::sleep_for(std::chrono::milliseconds(5));
        if (exists(folder / "away")) return EAI_AGAIN;
        name = "127.0.0.1";
    }
    return reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, found);
}
