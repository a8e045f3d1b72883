#define _GNU_SOURCE
#include <linux/fuse.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <sys/mman.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <fcntl.h>
#include <errno.h>
#include <time.h>
#include <signal.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
static void pin(int c){cpu_set_t s;CPU_ZERO(&s);CPU_SET(c,&s);sched_setaffinity(0,sizeof s,&s);}
static char buf[1<<21];
int main(int c,char**v){char*m=v[1];unshare(CLONE_NEWNS);mount(0,"/",0,MS_REC|MS_PRIVATE,0);
 volatile int*cpu=mmap(0,4096,3,MAP_SHARED|MAP_ANONYMOUS,-1,0);
 int fd=open("/dev/fuse",O_RDWR);char o[99];sprintf(o,"fd=%d,rootmode=40000,user_id=0,group_id=0",fd);
 if(mount("toy","/mnt","fuse",0,o))perror("mount");
 if(strchr(m,'1'))pin(sched_getcpu());
 *cpu=sched_getcpu();
 int p=fork();
 if(!p){alarm(20);if(strchr(m,'s'))fcntl(fd,F_SETFL,O_NONBLOCK);struct sched_param sp={0};if(strchr(m,'i'))sched_setscheduler(0,SCHED_IDLE,&sp);int at=-1;
  for(;;){int n=read(fd,buf,sizeof buf);if(n<0){if(errno!=EAGAIN)exit(0);if(strchr(m,'y'))sched_yield();continue;}
   struct fuse_in_header*h=(void*)buf;struct{struct fuse_out_header h;struct fuse_init_out i;}r={{16,-ENOENT,h->unique}};
   if(h->opcode==FUSE_INIT){r.h.error=0;r.h.len=sizeof r;r.i.major=7;r.i.minor=31;r.i.max_write=4096;}
   if(strchr(m,'f')&&at!=*cpu)pin(at=*cpu);
   cpu[1]+=sched_getcpu()==*cpu;
   write(fd,&r,r.h.len);}}
 close(fd);int q=0;if(strchr(m,'k')&&!(q=fork())){alarm(20);struct sched_param sp={0};sched_setscheduler(0,SCHED_IDLE,&sp);int at=-1;for(;;){if(at!=*cpu)pin(at=*cpu),cpu[2]++;if(strchr(m,'Y'))sched_yield();}}
 struct stat st;double t=now();int N=10000;for(int i=0;i<N;i++){*cpu=sched_getcpu();stat("/mnt/x",&st);}
 printf("%s %.1fus same=%d%%; ",m,(now()-t)/N,cpu[1]*100/N);if(q)kill(q,9),printf("moves=%d; ",cpu[2]);kill(p,9);wait(0);}
