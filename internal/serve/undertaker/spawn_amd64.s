#include "textflag.h"

#define SYS_read	0
#define SYS_dup2	33
#define SYS_clone	56
#define SYS_exit	60
#define SYS_prctl	157
#define SYS_close_range	436
#define CLONE_VM	0x100
#define PR_SET_NAME	15

// func spawn(pipe int, name *[16]byte) (pid int)
TEXT ·spawn(SB), NOSPLIT, $0-24
	MOVQ	pipe+0(FP), R12
	MOVQ	name+8(FP), R13
	MOVQ	$CLONE_VM, DI
	XORL	SI, SI
	MOVQ	$SYS_clone, AX
	SYSCALL
	TESTQ	AX, AX
	JZ	child
	MOVQ	AX, pid+16(FP)
	RET

child:
	// It keeps the pipe as descriptor 0. If it cannot close all the others, it must not stay.
	MOVQ	R12, DI
	XORL	SI, SI
	MOVQ	$SYS_dup2, AX
	SYSCALL
	TESTQ	AX, AX
	JNZ	exit
	MOVQ	$1, DI
	MOVQ	$-1, SI
	XORL	DX, DX
	MOVQ	$SYS_close_range, AX
	SYSCALL
	TESTQ	AX, AX
	JNZ	exit

	MOVQ	$PR_SET_NAME, DI
	MOVQ	R13, SI
	MOVQ	$SYS_prctl, AX
	SYSCALL

	// The read stores nothing, since nothing is ever written.
	XORL	DI, DI
	MOVQ	R13, SI
	MOVQ	$1, DX
	MOVQ	$SYS_read, AX
	SYSCALL

exit:
	XORL	DI, DI
	MOVQ	$SYS_exit, AX
	SYSCALL
	JMP	exit
