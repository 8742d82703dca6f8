# Tandem::math: the inexact functions of <cmath> and <complex>, taken from musl and linked into every module.
# glibc picks its implementation by processor, and they differ in the last bit; musl has one.
find_file(TANDEM_MUSL_ARCHIVE libc.a PATHS /usr/lib/x86_64-linux-musl NO_DEFAULT_PATH REQUIRED)

set(functions
    sin cos sincos tan asin acos atan atan2 sinh cosh tanh asinh acosh atanh exp exp2 exp10 expm1 log log2 log10 log1p
    pow cbrt hypot erf erfc tgamma lgamma
    cabs carg cexp clog cpow csqrt csin ccos ctan csinh ccosh ctanh casin cacos catan casinh cacosh catanh)
set(wanted)
foreach(function IN LISTS functions)
    list(APPEND wanted --require-defined=${function} --require-defined=${function}f)
endforeach()

# A partial link takes just these functions, and what they call, out of the C library. They call memcpy, and the
# module's own code must not get that one too: it is slow for a few bytes.
add_custom_command(
    OUTPUT fixed_math.o
    COMMAND ${CMAKE_LINKER} --relocatable --unique --strip-debug -z noexecstack ${wanted} ${TANDEM_MUSL_ARCHIVE}
            -o fixed_math.o
    COMMAND ${CMAKE_OBJCOPY} --localize-symbol=memcpy fixed_math.o
    DEPENDS ${TANDEM_MUSL_ARCHIVE}
    VERBATIM)
add_library(tandem_math STATIC fixed_math.o)
add_library(Tandem::math ALIAS tandem_math)
set_target_properties(tandem_math PROPERTIES LINKER_LANGUAGE CXX)
