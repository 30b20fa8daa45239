#include <stdlib.h>
static void line(float*p,const float*w,long n,long s,int L,float lam,float*c){float a=0,cp=0;for(long i=0;i<n;i++){float b=i+1<n?lam*w[i*s]:0,d=1/(1+a+b-a*cp);cp=c[i]=b*d;for(int l=0;l<L;l++)p[i*s*L+l]=(p[i*s*L+l]+(i?a*p[(i-1)*s*L+l]:0))*d;a=b;}
for(long i=n-2;i>=0;i--)for(int l=0;l<L;l++)p[i*s*L+l]+=c[i]*p[(i+1)*s*L+l];}
void fgs(float*p,float*wx,float*wy,int H,int W,int L,float lam){float c[4096];for(int t=0;t<3;t++,lam/=4){for(int y=0;y<H;y++)line(p+y*W*L,wx+y*W,W,1,L,lam,c);for(int x=0;x<W;x++)line(p+x*L,wy+x,H,W,L,lam,c);}}
